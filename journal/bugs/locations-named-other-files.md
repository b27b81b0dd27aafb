# A location stood for too few files, too many, or the wrong ones

**Showed.** `**` matched one depth only. A bucket without the named file was passed over. A `latest` link doubled rows. A `*` or
braces in the current folder's name read other folders. The marker of `out.parquet/` on S3 was taken for an empty Parquet file,
and the marker of a Delta table's partition let that folder be read without its log. Braces before a long name took 10 GB.

**Cause.** Each rule of `tables/src/listing.rs` guessed where it could not tell. Files were told apart by name alone, the current
folder was joined to the pattern as text, and braces were limited in names but not in bytes.

**Fix.** `**` is any depth. A file that some bucket lacks is an error, and [now a folder is too](a-bucket-without-its-folder.md).
Names that resolve to one file count once, and are refused if they give it different partitions. A
marker is known by what follows it, or by asking the store. A relative input is refused in a folder whose name is a pattern.
Braces may make 64 MiB of names.

**Cost.** Those refusals, and one request for each empty object in a Parquet table that has nothing below it.

**Tests.** In `tests/input/test_listings.py`, those of stars, buckets, markers, links, braces and the current folder.

**Found by** the outside review of 63ed452, which gave the first cases.
