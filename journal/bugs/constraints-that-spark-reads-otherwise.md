# Four more forms of constraint were enforced with another meaning than Spark's

**Showed.** `CAST(x AS DECIMAL) = x` let 1.5 through, and `day < '2027-01-04 10:00:00'` that very day. So it was with `'it''s'`, which Spark 3
reads as `its`, and with a timestamp as text. Spark's meanings were taken from its documented rules, not from a run.

**Cause.** The list of accepted forms allowed any cast that does not involve a number, and any text in single quotes.

**Fix.** A table with such a constraint is refused, as one with any other doubtful form is.

Then 168 constraints were run in Spark 4.3, and 18 differed. Spark computes a `FLOAT` with an integer as doubles, cuts the fraction of a decimal that passes 38 digits,
rounds a double by its shortest text, and takes other texts for dates and Booleans. Those forms are refused too. The other two differences have [a page of their own](constants-in-constraints-differed-from-spark.md).

**Cost.** Those refusals, which are 28 of the 168.

**Tests.** `test_a_constraint_that_spark_reads_otherwise_is_refused` in `tests/output/test_delta_output.py`.

**Found by** reviewing and testing the engine after 63ed452. The testing of the core made the run in Spark.
