# Partition columns were NULL because of one other file

**Showed.** If one sampled file had the partition column too, as Polars writes it, the other files' rows got NULL. One file
outside the `day=` folders made the column NULL in every row. A partition of `-NaN` or `-0.0` could be skipped wrongly.

**Cause.** Whether a column came from the folders was decided for all files from some of them. Partitions were tested by a
predicate that compares floats by their bits.

**Fix.** Any folder below the location makes a partition column, and a file without such a folder is refused by name. If the files
of an inferred table have the column, they give its values, and the folder stands in where they lack it. At first we let the
folder always count, as Spark does, but that cut a file's timestamps to the folder's day. Conditions on floats skip no partition,
except where an integer meets a constant, as in `hub < 2.5` (`test_an_integer_beside_a_fraction_skips_partitions`).

**Cost.** That refusal, and reading all partitions for a condition on floats. A table's layout has a new field.

**Tests.** The first tests of `tests/input/test_exact_reading.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
