# A grant stayed with a user whose name differs in case

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as `Bob` keeping a right that had been moved to `bob`.

**Cause.** dbt compares users in any case.

**Fix.** The adapter compares pairs of right and user itself.

**Cost.** None.

**Tests.** `test_a_grant_moves_to_a_user_whose_name_differs_in_case`.
