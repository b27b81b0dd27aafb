//! Draws a stage graph as a tree, from the last stage down to the inputs.

use std::collections::HashSet;

use crate::api::{StageOutline, plural};

pub fn draw(stages: &[StageOutline]) -> Vec<String> {
    let mut drawing = Drawing { stages, drawn: HashSet::new(), lines: Vec::new() };
    let is_read = |stage: &StageOutline| stages.iter().any(|reader| reader.inputs.contains(&stage.stage));
    stages.iter().rev().filter(|stage| !is_read(stage)).for_each(|stage| drawing.add(stage, "", ""));
    drawing.lines
}

struct Drawing<'a> {
    stages: &'a [StageOutline],
    drawn: HashSet<u32>,
    lines: Vec<String>,
}

impl Drawing<'_> {
    /// `branch` comes before the stage's first line, and `margin` before the others.
    fn add(&mut self, stage: &StageOutline, branch: &str, margin: &str) {
        if !self.drawn.insert(stage.stage) {
            return self.lines.push(format!("{branch}stage {} (above, and run once)", stage.stage));
        }
        self.lines.push(format!("{branch}stage {}: {} ({})", stage.stage, stage.title, plural(stage.tasks, "task")));
        let inputs: Vec<_> = self.stages.iter().filter(|input| stage.inputs.contains(&input.stage)).collect();
        let stem = if inputs.is_empty() { ' ' } else { '│' };
        self.lines.extend(stage.operators.lines().map(|line| format!("{margin}{stem}   {line}")));
        for (index, input) in inputs.iter().enumerate() {
            let (branch, stem) = if index + 1 == inputs.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
            self.add(input, &format!("{margin}{branch}"), &format!("{margin}{stem}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_that_is_read_twice_is_drawn_once() {
        let stage = |stage, title: &str, inputs: &[u32]| StageOutline {
            stage,
            title: title.into(),
            tasks: 2,
            inputs: inputs.into(),
            operators: title.to_uppercase(),
        };
        let expected = [
            "stage 2: join (2 tasks)",
            "│   JOIN",
            "├─ stage 0: scan (2 tasks)",
            "│      SCAN",
            "└─ stage 1: sum (2 tasks)",
            "   │   SUM",
            "   └─ stage 0 (above, and run once)",
        ];
        assert_eq!(draw(&[stage(0, "scan", &[]), stage(1, "sum", &[0]), stage(2, "join", &[0, 1])]), expected);
    }
}
