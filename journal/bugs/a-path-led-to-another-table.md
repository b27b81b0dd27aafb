# Two kinds of path led to another table than was meant

**Showed** when `COPY ... TO 'current/../report'` replaced the table beside the link `current`, with exit 0, where DuckDB and `cat` go up
from the link's target. And `s3:/bucket/report`, which is how Python's `Path` prints a URL, made a table in a local folder named `s3:`.

**Cause.** A location was taken by its spelling alone: `..` dropped the name before it, and whatever lacked `://` was a local path.

**Fix.** Both are refused, with exit 2. Following the link was not chosen, because scripts that relied on the old meaning would then have
replaced another table in silence.

**What failed.** The first fix refused in `parse_location`, and so also when an id that had committed asked for its outcome, and after links
whose two meanings agree. It missed `file://`. Now only a job that is about to use a location checks it.

**Cost.** A script that went up from a link into another folder, or from a `*`, must spell its path out. A relative folder such as `a:` needs `./` before it. The refusal
tells a user that a path is such a link, even outside the allowed prefixes, but not where it leads.

**Tests.** `test_a_path_that_goes_up_from_a_link_is_refused`, the two after it, and `test_a_url_that_has_lost_a_slash_is_not_taken_for_a_folder` in
`tests/output/test_tables.py`.

**Found by** the testing of clients, on 87c7c20. The testing of that fix found its faults.
