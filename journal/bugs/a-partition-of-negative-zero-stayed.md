# `overwrite_partitions` kept the partition -0.0 beside a new one of 0.0

**Showed** as old rows under `WHERE x = 0`, beside those that were to replace them.

**Cause.** Partition values were compared by their bits.

**Fix.** Floats are compared as in SQL, with one zero and one NaN.

**Cost.** None.

**Tests.** `test_a_partition_is_replaced_by_one_whose_float_is_equal` in `tests/output/test_delta_output.py`.

**Found by** reviewing and testing the engine after 63ed452.
