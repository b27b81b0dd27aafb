# A folder that was missing from one of several buckets gave a short answer

**Showed.** `s3://{east,west}/2027-01-04/` gave only the east's rows and a note, with exit code 0, when the west had not yet delivered.

**Cause.** A bucket has no empty folders, and a small table that is dealt to many buckets leaves some without a file. The listing
allowed for that, and could not tell it from a missing delivery.

**Fix.** Every location must exist, as on a disk. Any hidden file, such as `_SUCCESS`, says that a folder is meant to be empty, and the
error says so. `generate --shard` writes a file without rows for a table of which it has no share.

**Cost.** A table that has fewer files than buckets needs those markers.

**Tests.** `test_a_bucket_without_the_file_or_the_folder_is_named` and `test_a_shard_of_the_generator_has_a_file_of_each_table` in
`tests/input/test_listings.py`.

**Found by** reviewing and testing the engine after 63ed452.
