"""ARCHITECTURE.md says how large each crate is."""

import re
import runpy
import subprocess
import sys

import pytest
from harness import ROOT

SCRIPT = ROOT / "tools" / "count_lines.py"


def test_only_code_is_counted():
    source = """//! A comment.
fn counted() {
    // Another.
}

#[cfg(test)]
mod tests;
const COUNTED: u8 = 1;
#[tokio::test(start_paused = true)]
#[ignore]
async fn a_test() {
    if true {
    }
}
#[cfg(test)]
mod more {
    #[test]
    fn another() {}
    fn its_helper() {}
}
struct Counted;
"""
    assert runpy.run_path(SCRIPT)["lines_of_code"](source) == 4


def test_a_file_that_only_tests_compile_is_left_out():
    files = {"crates/a/src/lib.rs": "mod engine;\n#[cfg(test)]\nmod model;\n"}
    assert runpy.run_path(SCRIPT)["modules_of_tests"](files) == {"crates/a/src/model.rs"}


def test_the_architectures_line_counts_are_near_the_truth():
    printed = subprocess.check_output([sys.executable, SCRIPT], text=True)
    counted = {name: int(lines) for name, lines in map(str.split, printed.splitlines())}
    stated = {}
    for names, figures in re.findall(r"^(\|.*)\n[-|]+\n([\d,*| ]+)$", (ROOT / "ARCHITECTURE.md").read_text(), re.M):
        figures = map(int, re.findall(r"\d+", figures.replace(",", "")))
        stated.update(zip(re.findall(r"[\w-]+", names.lower()), figures, strict=True))
    core = list(stated)[: list(stated).index("core")]
    counted["core"] = sum(counted[name] for name in core)
    # The figures are rounded to hundreds.
    assert stated == pytest.approx(counted, rel=0.04, abs=100)
