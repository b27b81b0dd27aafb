#!/usr/bin/env python3
"""Counts the lines of Rust in each crate, without tests, examples, comments and blanks.

    tools/count_lines.py            # the files as they are now
    tools/count_lines.py 31a55ce    # a commit

It relies on rustfmt's layout: an item ends at the first line, at its own depth, that ends with `}` or `;`.
"""

import io
import re
import subprocess
import sys
import tarfile
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LEFT_OUT = re.compile(r"/(tests|examples)/|[/_]tests\.rs$")
TEST_ITEM = re.compile(r"^( *)#\[(cfg\(test\)|test|tokio::test\b.*)\]\n(.*\n)*?\1(?! |//).*[};]\n", re.MULTILINE)
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\nmod (\w+);", re.MULTILINE)


def lines_of_code(source: str) -> int:
    lines = (line.strip() for line in TEST_ITEM.sub("", source).splitlines())
    return sum(1 for line in lines if line and not line.startswith("//"))


def modules_of_tests(files: dict[str, str]) -> set[str]:
    """The files that only tests compile, whatever they are called."""
    declared = ((Path(path), name) for path, source in files.items() for name in TEST_MODULE.findall(source))
    return {str(path.with_name(f"{name}.rs")) for path, name in declared}


def sources(commit: str | None) -> dict[str, str]:
    if commit is None:
        return {str(path.relative_to(ROOT)): path.read_text() for path in ROOT.glob("crates/**/*.rs")}
    packed = subprocess.check_output(["git", "archive", commit, "crates"], cwd=ROOT)
    with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
        files = ((member.name, archive.extractfile(member)) for member in archive if member.name.endswith(".rs"))
        return {name: file.read().decode() for name, file in files if file}


def main() -> None:
    crates: Counter[str] = Counter()
    files = sources(sys.argv[1] if sys.argv[1:] else None)
    of_tests = modules_of_tests(files)
    for path, source in files.items():
        if not LEFT_OUT.search(path) and path not in of_tests:
            crates[path.split("/")[1]] += lines_of_code(source)
    for name, lines in [*sorted(crates.items()), ("all", crates.total())]:
        print(f"{name:12}{lines:7}")


if __name__ == "__main__":
    main()
