# Open at the limits

Testers found these on cffc6036, mostly with crowded clusters, small disks, waves of reclaims and takeovers. None loses a row or changes a query's rows. They are not mended, and no fix was tried,
since the losses, wrong answers and hangs came first. The figures and causes are the finders'. [The known issues](../../docs/known-issues.md) say what to do about each.

| Found by the tester of | How it showed | Cause | Test |
|---|---|---|---|
| The operator's tools | After an upgrade without a drain, a waiting client gave 75, and its job never ran | `wait` in `cli/src/run.rs` sends a job again only if it last saw it as `preparing` | `test_a_waiting_client_sends_its_job_again_after_an_upgrade` |
| The operator's tools | `output` of `system.jobs` was an export's hidden folder | `Row::new` in `limits/src/table.rs` does not call `shown_output` | `test_the_output_of_an_export_is_the_exported_file` |
| The operator's tools | A job that was `preparing` at a takeover, and had no client, missed its deadline with no alert | `Ledger::forget_unprepared` drops its request, and tells nobody | `test_a_job_that_a_takeover_drops_while_it_is_prepared_raises_an_alert` |
| The operator's tools | A cluster lost its default store a day after another had taken its `--state` for `--overflow` | `mark` writes its file once in a term, and the other's `sweep` takes it for a lost cluster's | `test_a_cluster_keeps_its_default_store_although_another_shares_the_place` |
| The clients' record | One missed deadline paged twice, under two ids | The successor forgets a preparing job, and `Alerts::add` names an alert by the new `submitted_ms` | `test_a_late_job_has_one_alert_although_it_was_preparing_at_a_takeover` |
| The clients' record | `--retry` gave 1 and ran nothing after one `ExpiredToken` | `start_or_attach` takes a failed reading for the sign that another request has replaced the record | `test_a_retry_runs_although_the_state_refused_one_reading` |
| The clients' record | A query of `system.jobs` failed after a takeover | The successor archives a job again, and `History::if_still_there` takes the new `archived_ms` for another job | `test_a_query_of_system_jobs_outlasts_the_archiving_of_an_inherited_job` |
| The clients' record, and that of a crowded cluster | A `CREATE OR APPEND` with an id ignored its `timeout` while it waited for its table's maker | `may_fail_for_a_limit` waits for `may_have_chosen_files`, which is set only after `makers::take_turn` | `test_a_timeout_ends_a_job_that_waits_for_another_to_make_its_table` |
| A crowded cluster | A job of 29 MiB failed on a disk of 61 MiB, as needing 94 | `sampled_bytes` samples at a fixed stride, and the job then launches nothing that could correct it | `test_a_job_that_fits_is_not_failed_because_its_files_come_in_a_cycle` |
| A crowded cluster | After a takeover, a write of 4 ms waited for its user's large write | `Lane::is_small` is false while the cluster has no slots, and stays so once the job is `behind` | `test_a_small_write_is_not_put_in_line_by_a_takeover` |
| A crowded cluster | A small query got no slot from an equal that read a slow bucket | `choose_victims` never stops an equal's attempt that mostly waits | `test_a_small_query_takes_a_slot_from_an_equal_that_reads_a_slow_bucket` |
| A crowded cluster | Beside priority 20, priorities 1 and 0 got equal shares | `shares::divide` weighs against the highest priority, and `weight` caps the difference at 16 | `test_a_job_of_a_far_higher_priority_does_not_level_those_below_it` |
| A crowded cluster | An urgent query waited up to 32 s while another's bucket was down | `Backoff::count_failure` rests a worker for all jobs, the last worker too | `test_an_urgent_query_does_not_wait_while_anothers_bucket_is_down` |
| A crowded cluster | A job of 0.6 s took 43 s beside 1,080 jobs at priorities below 0 | Each priority has its own `--max-running`, and the scheduler's steps grow with the square of the jobs | None |
| Shuffles | A job of 31 MiB failed on 49 MiB of disk, as needing 74 | The fixed stride of `sampled_bytes`, as above | `test_a_job_that_fits_is_not_failed_because_its_files_come_in_a_cycle` |
| Shuffles | A job that fits alone failed beside another's long tasks | `holders` in `crowding.rs` counts only finished outputs | None |
| Shuffles | One worker without the mount of `--state` failed a job on small disks | `is_open` in `overflow.rs` closes the default store for all, and that worker stays in use | `test_one_worker_without_the_states_mount_fails_no_job_that_the_others_could_finish` |
| Shuffles | A calm join redid 120 of 120 tasks | `build_bloom_filter` does not mark its stage as preliminary, so `make_room` deletes the side unsaved | `test_the_side_of_a_join_that_has_given_a_bloom_filter_is_not_redone` |
| Shuffles | A job failed with eight slots to a disk, and ended with one | After a full disk, `set_full` gives every slot a task again, so none is tried alone | None |
| Waves of reclaims | A cut of 6 s at a notice had all 14 outputs redone | `Copier::may_copy` is false for good after three failures, and `Drains::survey` then saves nothing either | `test_a_short_cut_does_not_keep_a_leaving_worker_from_handing_over` |
| Waves of reclaims | After a wave, 2 to 4 of 20 workers computed for 20 s | `suits` keeps an interrupted task from newer workers, and `Dispatcher::serve` passes over its whole job | `test_replacements_get_work_while_an_interrupted_task_waits_for_an_older_worker` |
| Waves of reclaims | A small query took 10 s after a takeover | `is_waiting_for_workers` admits no job until all workers are back | `test_a_small_query_does_not_wait_ten_seconds_after_a_takeover` |
| Waves of reclaims | A rerun made 15 requests, where a first run made 2.4 | `assign_bundle` bundles only tasks that were never launched | None |

Two have since been mended: [the idle replacements](replacements-idled-behind-one-task.md), and [the reruns' requests](reruns-asked-every-source-alone.md).

Each test passes a control, and is then expected to fail. Such a mark is strict, so it suits only a failure that the bug forces on a quiet machine and a busy one alike.
Three cases have no test:

- The swamped coordinator takes a thousand jobs, and shows only as a time.
- With eight slots to a disk, a small form of the case took 40 s, and the job ended.
- Beside another's long tasks, the finder's case timed out on a busy machine before those tasks had written enough.

Two more cases no longer fail, and have no test here.

- The tester of waves saw a handover fail with the store and succeed without, since `Drains::order_copies` both saved and copied outputs. That case now passed twice, and the second time sent 148 MiB for outputs of 143.
  The new limit on saves is the likely reason. An output can still be sent both ways. The case takes 50 s, and depends on a link's speed.
- A query was suspected of seeing two sets of files if it reads a folder and also an empty subfolder or a link's target within it. With the listings held apart by `strace`, which the suite does not use, it saw one.
