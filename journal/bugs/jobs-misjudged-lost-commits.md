# `jobs` misjudged which commits were lost

**Showed.** An exported folder was marked as lost once its reader had taken it away. And after a restore, one user's lost change of the catalog went unmarked if another user's job had the same id.

**Cause.** A folder's verdict lies inside it. And any commit under the id counted.

**Fix.** An exported folder is never marked, since it is there to be taken. Elsewhere a commit counts only if it has the job's fingerprint, which covers its user and its script.

**Cost.** A folder that went with a restored backup is not marked either. Nothing tells it from one that was taken.

**Tests.** `test_an_exported_folder_that_its_reader_has_taken_is_not_lost`, `test_jobs_tells_whose_change_of_the_catalog_is_lost_if_two_users_share_its_id`.
