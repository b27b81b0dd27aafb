# A job over inferred text did not outlast a takeover

**Showed.** A successor of the same build failed it as "planned by another release".

**Cause.** A lookalike gained a field that was left out when false. That suits its note in JSON, but the job log goes by the order of
fields.

**Fix.** Only JSON has the field, and a successor works it out. Skipping it everywhere was tried first, and refused some ids, since tasks get it as JSON too.

**Tests.** `test_a_load_of_inferred_text_outlasts_its_coordinator`.

**Found by** the control of `test_a_takeover_redoes_no_logged_task_whose_worker_is_well`, at be84561b.
