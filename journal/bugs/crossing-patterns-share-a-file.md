# Two registered patterns share a file

**Showed.** One user had `east-*.csv`. Another could register `*-2027.csv`, and so stopped her export to `east-2027.csv`.

**Cause.** The check asked only whether one pattern matched the other's text.

**Fix, in part.** A pattern is refused if some path could match both it and another's, as it is prepared and at its commit. A last name with an ending counts as a file's, or
`east-*.csv` would cross `*/2027.csv`. An owner may register again what she has.

**Still open** if the new pattern keeps to a deeper folder, as `east/` does under `*/orders.csv`, and she has yet to export there. Both ways to close that fell on paper:

- To refuse it too would let one `**/x.csv` keep everybody from registering their own folders.
- To give a shared file to the earlier pattern would let that one's owner put rows into every later table.

**Cost.** Two users cannot register `*orders*.csv` and `*returns*.csv` in one folder that scripts may write. The second needs a view, or an admin.

Nor can they have `**/orders/` and `**/returns/`, even while those share no file. That was reported as a needless refusal, and stays: both read `orders/returns/`. To go by the files
that exist would let `**/2027/` stop her next export to `east/orders/2027/`, which is this bug again. To give that file to either owner would put rows into the other's table.

**Tests.** `test_a_crossing_pattern_does_not_take_anothers_registered_file`, `test_only_a_pattern_that_reaches_into_anothers_is_refused`.
`test_a_registered_folder_does_not_take_a_file_of_anothers_wider_pattern` is expected to fail.

**Found by** independent testing, at 50d8d599.
