# A slow store, or a slow script, kept a cancel from being confirmed

**Showed.** While each request to the bucket took 500 ms, `cancel` of a job that had ended, or was being prepared, gave 75 every time. The job did stop.
On a busy machine it also gave 75 for a job whose long script had yet to be read, which once failed `test_an_urgent_script_that_was_evicted_waits_for_no_less_urgent_one`.

**Cause.** A request waits 3 s for a job to name its table, and 4 s for the table's answer. The work goes on after that, but the client was told of an outage, and did not come back.

**Fix.** Slow is no longer an outage. The client asks on for 20 s, unless an outage is known.

**A wrong guess.** We first gave the client no bound, since a request to a hung store fails after 30 s, and should end the lookup as an outage. It did not: the test of a paused store still waited after five minutes.

**Cost.** On a store that hangs, `cancel` gives its 75 after about 25 s, where it took 4.

**Tests.** `test_a_cancel_is_confirmed_on_a_slow_store`, `test_a_cancel_waits_for_a_script_that_is_slow_to_be_read`, and `test_a_cancel_gives_up_on_a_store_that_hangs` for the bound.

**Found by** independent testing of the core under faults, at 5706267c, and by the whole suite under load, at 84725905.
