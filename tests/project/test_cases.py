"""No case of SQL lies unread, as it would once its test had been removed or had lost its decorator."""

import re

from answers.cases import cases_beside
from harness import ROOT

READER = re.compile(r"^@each_case\(.*?^def (\w+)", re.MULTILINE | re.DOTALL)


def test_each_table_of_cases_has_its_test():
    files = [data.with_name(f"test_{data.stem}.py") for data in (ROOT / "tests" / "sql").glob("*.toml")]
    tables = {(file.name, name) for file in files for name in cases_beside(str(file)) if name.startswith("test_")}
    assert tables
    assert tables == {(file.name, name) for file in files for name in READER.findall(file.read_text())}
