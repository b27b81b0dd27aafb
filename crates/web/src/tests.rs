//! Made-up events in, what the page is told out. `tests/clients/test_web.py` has the browser, and the real size.

use serde_json::json;

use crate::timeline::{Zoom, timeline};
use crate::trace::Trace;

/// Each line is `TIME EVENT WORKER DETAIL [TASK ATTEMPT]`. All tasks are of stage 0.
fn trace(script: &str) -> Trace {
    let mut trace = Trace::default();
    for line in script.lines().filter(|line| !line.trim().is_empty()) {
        let words: Vec<&str> = line.split_whitespace().collect();
        let number = |place: usize| words.get(place).map_or(0, |word| word.parse::<u64>().unwrap());
        let event = json!({
            "time_ms": number(0), "event": words[1], "worker": words[2],
            "reason": words[3], "evidence": words[3], "cause": words[3],
            "stage": 0, "task": number(4), "attempt": number(5),
            "rows_in": 0, "rows_out": 0, "bytes_out": 0, "cpu_ms": 0,
        });
        trace.add(serde_json::from_value(event).unwrap());
    }
    trace
}

#[test]
fn each_rerun_says_what_became_of_the_attempt_before() {
    let trace = trace(
        "0 task_started w1 first 0 1
         1 task_finished w1 - 0 1
         1 task_started w1 first 1 1
         1 task_started w2 first 2 1
         2 worker_suspected w1 disconnected
         3 task_stopped w1 interrupted 1 1
         3 worker_lost w1 gone
         4 task_started w3 output_lost 0 2
         4 task_started w1 interrupted 1 2
         5 task_started w4 speculative 2 2
         6 task_stopped w1 disk_full 1 2
         7 task_started w2 failed 1 3
         8 task_finished w3 - 0 2
         8 worker_suspected w3 stalled
         9 worker_returned w3 answers
         9 task_started w2 output_lost 0 3",
    );
    let reasons: Vec<&str> = trace.attempts.iter().filter_map(|attempt| attempt.why.as_deref()).collect();
    let expected = [
        "Its output was on w1, which died. It was still needed, and no copy could be reached.",
        "Attempt 1 was running on w1, which died.",
        "Attempt 1 on w2 was slow for its input, so this raced it.",
        "Attempt 2 filled the disk of w1.",
        "The output that it made on w3 was corrupt or missing, and was still needed.",
    ];
    assert_eq!(reasons, expected);

    let marks = timeline(&trace, 0..10, Zoom::default()).incidents;
    let marks: Vec<_> = marks.iter().map(|mark| (&*mark.text, mark.from_ms, mark.to_ms, mark.is_loss)).collect();
    assert_eq!(marks, [("w1 died", 2, 4, true), ("w3 stalled", 8, 9, false)]);
}

#[test]
fn a_crowd_is_summarized_until_it_is_zoomed_into() {
    // 80 workers run tasks back to back for 500 ms, and then only the even ones go on.
    let mut script = String::new();
    for (round, worker) in (0..100).flat_map(|round| (0..80).map(move |worker| (round, worker))) {
        if round < 50 || worker % 2 == 0 {
            let (start, end, task) = (round * 10, round * 10 + 10, round * 80 + worker);
            script += &format!("{start} task_started w{worker} first {task} 1\n");
            script += &format!("{end} task_finished w{worker} - {task} 1\n");
        }
    }
    let trace = trace(&script);

    let whole = timeline(&trace, 0..1000, Zoom::default());
    assert_eq!((whole.rows.len(), &*whole.rows[5].label), (40, "w10 +1"));
    let first_row = whole.bars.iter().filter(|bar| bar.row == 0).map(|bar| (bar.from_ms, bar.to_ms, bar.busy));
    assert_eq!(first_row.collect::<Vec<_>>(), [(0, 500, 1.0), (500, 1000, 0.6)]);

    let zoom = Zoom { from_ms: Some(495), to_ms: Some(515), first: Some(10), count: Some(2) };
    let close = timeline(&trace, 0..1000, zoom);
    let bars: Vec<_> =
        close.bars.iter().map(|it| (it.attempt.as_ref().unwrap().worker, it.from_ms, it.to_ms)).collect();
    assert_eq!(bars, [("w10", 495, 500), ("w11", 495, 500), ("w10", 500, 510), ("w10", 510, 515)]);
}

#[test]
fn no_zoom_is_out_of_range() {
    let trace = trace("5 task_started w1 first 0 1");
    for (from_ms, to_ms) in [(u64::MAX, 0), (0, 0), (u64::MAX, u64::MAX)] {
        let zoom =
            Zoom { from_ms: Some(from_ms), to_ms: Some(to_ms), first: Some(usize::MAX), count: Some(usize::MAX) };
        let shown = timeline(&trace, 1..10, zoom);
        assert!(shown.from_ms < shown.to_ms && shown.bars.is_empty());
    }
}

#[test]
fn a_late_report_adds_no_lane_but_a_second_slot_does() {
    let trace = trace(
        "0 task_started w1 first 0 1
         0 task_started w2 first 2 1
         1 task_started w2 first 3 1
         49 task_started w1 first 1 1
         50 task_finished w1 - 0 1
         50 task_finished w2 - 2 1
         90 task_finished w1 - 1 1",
    );
    let shown = timeline(&trace, 0..100, Zoom::default());
    assert_eq!(shown.rows.iter().map(|row| row.lanes).collect::<Vec<_>>(), [1, 2]);
    assert_eq!(shown.bars.iter().map(|bar| bar.lane).collect::<Vec<_>>(), [0, 0, 1, 0]);
}
