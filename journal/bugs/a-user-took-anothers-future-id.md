# Any user could take the id of another's nightly job

**Showed.** After bo's `SELECT 1` with tomorrow's id, ada's load was refused, even with `--retry`.

**Cause.** A cluster has one record for each id, and it belonged to whoever came first. A statement of bo's in the catalog also answered for ada's table.

**Tried, and undone.** An ended job gave its id up to another user's write, unless it had run on that very table. We guessed that its own table would answer for
it, and that only a line of `jobs` would go. Independent testing showed that the record is needed:

- `--retry-failed` took bo's failure for ada's, and so undid her confirmed cancel of a `DELETE`.
- A statement of bo's that was refused still erased her record, after which that flag never ran her failed load again.
- An export that had been collected has no table to answer for it, so its repeat delivered the rows twice.
- A load that had committed, to a table that was renamed since, was told to use a new id.

The first and third do more harm than the bug, which is a refusal that runs nothing.

**Mended** by ids of each user's own, which erases no record.

- A request's name becomes a key once, at the edge: the id and a hash of the user. Files of earlier releases keep their names, and are given to their user in memory when
  the id is next used. Renaming them would have needed a migration that survives a crash, and reading them all would have slowed a takeover.
- In the catalog and among the venues, the first user keeps the plain id, and later ones get the qualified one. Qualifying all would have made every lookup read two ids, to
  find what earlier releases committed. An earlier release could commit a user's job under an id that another had first, so that case is still looked for.
- Tables' `txn` ids stay, since they are kept for ever. So `status`, which asks a table about an id with any script, took another user's commit for this one's. It now compares the commit's user.
- Two users' live jobs on one table would share a run, and one's cancel would end both. A cluster refuses the second.

**Tests.** `tests/sharing/test_others_ids.py` has those four scenes, and the relatives.

**Found by** independent testing of the operator's tools, at 31fb1c37.

**What an independent test found.** It ran 0.1.0 itself with named users, whose jobs committed, failed or were cancelled, and repeated each as three users after the upgrade,
with the old `--state` and with a new one. No id committed twice in that. These were wrong, and are mended.

- `local` and `anonymous` counted as two users. So a statement that a cluster without users had cancelled committed from a run without a cluster, and `status` missed such a run's commit.
  Sixteen cases of older tests showed it. Those two name nobody, and have their ids in common again.
- ada's load committed, its table lost the name, and bo committed the same id to the name's next table. Her repeat was then refused, since his commit and hers ranked alike and his
  table was asked first. She would have loaded again under a new id. Her own commit now wins.
- An admin sent a live job's id by hand, was refused, and so had a failed job of that id. His `cancel` then succeeded on that one, and the live job committed. It now asks for `USER/ID`.

A table that another user renamed to the name can still refuse an id. That user could as well have kept the name, and asking each former table once more would slow every write, so it is a limit.
