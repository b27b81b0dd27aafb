//! The simulator's command line.

use std::process::ExitCode;

use reweave_scheduler::{Copies, Reason};
use reweave_simulator::{Fault, Outcome, Setup, Violation, run, seeds, workload};

const USAGE: &str = "\
usage: simulate seeds FROM TO   check the promises on small random runs
       simulate trace SEED      print everything that happens in one of them
       simulate compare         compare ways to recover, at the real size
       simulate local           predict the Local run, with 3 of 16 workers lost";

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<u64> = arguments.iter().skip(1).filter_map(|argument| argument.parse().ok()).collect();
    match (arguments.first().map(String::as_str), &numbers[..]) {
        (Some("seeds"), &[from, to]) => {
            let broken = seeds::check(from..to);
            broken.iter().for_each(|(seed, violation)| println!("seed {seed}: {violation}"));
            println!("{} of {} seeds broke a promise", broken.len(), to - from);
            return ExitCode::from(u8::from(!broken.is_empty()));
        }
        (Some("trace"), &[seed]) => println!("{:?}", run(&Setup { trace: true, ..seeds::setup(seed) })),
        (Some("compare"), []) => compare(),
        (Some("local"), []) => local(),
        _ => {
            eprintln!("{USAGE}");
            return ExitCode::from(2);
        }
    }
    ExitCode::SUCCESS
}

fn compare() {
    let base = workload::real_size(40_000);
    let calm = run(&with_copies(&base, Copies::None)).expect("a calm run ends");
    let calm_ms = calm.wall_ms[&0];
    println!("Calm, without copies: {} s and {:.1} core-hours.", calm_ms / 1_000, calm.cpu_ms as f64 / 3.6e6);
    print_heading();
    let policies = [
        ("whole-stage rerun", Setup { whole_stage_reruns: true, ..with_copies(&base, Copies::None) }),
        ("lineage alone", with_copies(&base, Copies::None)),
        ("selective copies", with_copies(&base, Copies::Selective)),
        ("copy everything", with_copies(&base, Copies::All)),
    ];
    for percent in [5, 20] {
        for (name, policy) in &policies {
            // Losses go on for as long as the run does.
            let deadline_ms = 5 * calm_ms;
            let losses = (u64::from(base.workers) * percent * deadline_ms).div_ceil(100 * 3_600_000) as usize;
            let setup =
                |seed| Setup { deadline_ms, ..policy.clone() }.with_losses(seed, losses, 0..deadline_ms, Fault::Vanish);
            print_row(&format!("{name}, {percent}% an hour"), &calm, setup);
        }
    }
}

fn local() {
    let calm = run(&workload::local()).expect("a calm run ends");
    println!("Calm: {} ms, and {} ms of CPU.", calm.wall_ms[&0], calm.cpu_ms);
    print_heading();
    for (name, loss) in [("silent", Fault::Vanish), ("killed", Fault::Kill), ("3 s notice", Fault::Drain(3_000))] {
        print_row(name, &calm, |seed| workload::local().with_losses(seed, 3, 0..calm.wall_ms[&0], loss.clone()));
    }
}

fn with_copies(setup: &Setup, copies: Copies) -> Setup {
    let mut setup = setup.clone();
    setup.config.copies = copies;
    setup
}

fn print_heading() {
    println!("\n| 5 seeds | Mean wall | Worst wall | Worst CPU | Most outputs redone | Bytes copied |");
    println!("|---|---|---|---|---|---|");
}

fn print_row(name: &str, calm: &Outcome, setup: impl Fn(u64) -> Setup + Sync) {
    let mut runs = Vec::new();
    std::thread::scope(|scope| {
        let setup = &setup;
        for thread in [1, 2, 3, 4, 5].map(|seed| scope.spawn(move || run(&setup(seed)))) {
            match thread.join().expect("the simulator does not panic") {
                Ok(outcome) => runs.push(outcome),
                Err(Violation::NeverEnded) => {}
                Err(broken) => panic!("{name}: {broken}"),
            }
        }
    });
    if runs.len() < 5 {
        return println!("| {name} | {} of 5 had not ended at 5 x calm | | | | |", 5 - runs.len());
    }
    let worst = |figure: &dyn Fn(&Outcome) -> f64| runs.iter().map(figure).fold(0.0, f64::max);
    let seconds = |run: &Outcome| run.wall_ms[&0] as f64 / 1e3;
    let wall = |wall: f64| format!("{wall:.1} s ({:.3} x)", wall / seconds(calm));
    println!(
        "| {name} | {} | {} | {:.3} x | {} | {:.1}% |",
        wall(runs.iter().map(seconds).sum::<f64>() / 5.0),
        wall(worst(&seconds)),
        worst(&|run| run.cpu_ms as f64 / calm.cpu_ms as f64),
        worst(&|run| *run.starts.get(&Reason::OutputLost).unwrap_or(&0) as f64),
        worst(&|run| 100.0 * run.copied_bytes as f64 / run.shuffle_bytes as f64),
    );
}
