# A damaged commit gave other rows

**Showed.** One flipped bit in the path of a `remove` brought deleted rows back, and doubled the others. One in the word `add` dropped a file. 15 of 200 random flips gave other rows.

**Cause.** A commit has no checksum.

**Fix.** Our commits have a *seal* in their `commitInfo`: the number of lines and bytes that follow, and their hash. A commit with fewer lines, or with other bytes at the same length, is refused.
A `VACUUM` that erases bounds also erases the hash, against which guesses could be tested.

| Option | Against |
|---|---|
| Refuse any commit whose hash differs | An earlier release's `VACUUM` rewrites commits, and people edit their paths when they move a table. Both would close it |
| Hash only the parsed paths and sizes | Each commit would be parsed once more, and a flip in the bounds would still hide rows |
| Delta's `.crc` file | It is a second write, may be missing, and has only totals |

**Cost.** About 45 bytes for each commit, and a hash as it is read. An edit by hand that keeps the length must also take the seal out.

**What is left.** Others' commits, earlier ones of ours, and those that a `VACUUM` has rewritten have no seal. [Checkpoints](a-damaged-checkpoint-gave-other-rows.md) got one later.

**Tests.** `tests/commit/test_damaged_commits.py`.

**Found by** the tester of durability, at cffc6036.
