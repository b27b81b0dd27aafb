# A result whose rows shared their values killed the coordinator, and pandas could not read it

**Showed** over Flight SQL with a dictionary of one long text, and with a list of views such as `array_agg(md5(x))` gives. The
coordinator grew by gigabytes. `to_pandas()` refused such a list. A single row of over 256 MiB made its query hang.

**Cause.** The coordinator itself expanded dictionaries for drivers. It also halves a batch until it fits in a message, and each half of
a nested view carries all the buffers. A part that was too large was cut off in its upload, which the worker took for an outage.

**Fix.** A result has no views or dictionaries at any depth. The task expands them, in a process that may be killed, and cuts the rows
into small batches afterwards. It fails the query if one row cannot be stored.

**Cost.** `--format arrow` and the Python package give `string` where they gave `string_view` or a dictionary.

**Tests.** `test_values_that_rows_share_are_not_multiplied_in_the_coordinator` and the one after it in `tests/sharing/test_containment.py`, and
`test_a_result_has_types_that_pandas_and_drivers_can_read` in `tests/clients/test_results.py`.

**Found by** reviewing and testing the engine after 63ed452.
