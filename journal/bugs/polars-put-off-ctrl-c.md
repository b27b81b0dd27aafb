# Polars put off the package's Ctrl-C

**Found** by independent testing of the clients, at 27b68234.

**Showed** after `import polars`: a short `DELETE` committed after its Ctrl-C, and a call to a stalled coordinator could not be left.

**Cause.** Polars installs its handler with `SA_RESTART`. So the package's read of the program's output went on, and Python saw the signal only with the next line.

**Fix.** The package waits in `poll`, which is never restarted.

**Test.** `test_ctrl_c_reaches_a_call_that_hears_nothing_although_polars_is_imported`.
