# JSON output refused maps whose keys are not text

**Showed.** `--format json` failed for `MAP {1: 'a'}`, after the job had run.

**Cause.** Arrow's writer takes only text for keys.

**Fix.** Other keys are written as text, as DuckDB writes them.

**Cost.** None.

**Tests.** `test_json_has_the_keys_of_any_map_as_text`, in `tests/clients/test_results.py`.

**Found by** reviewing and testing the engine after 63ed452.
