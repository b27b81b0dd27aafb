# A registration that nobody had checked took its place

**Showed.** A user registered files on a cluster that may only read them. That stopped their owner's export on another cluster.

**Cause.** The checks are skipped where scripts cannot write, but the entry said that they had been made.

**Fix.** It says so only if they were. Such a registration now guards nothing on a cluster that may write there.

**Test.** `test_what_a_reader_registered_on_a_cluster_that_only_reads_stops_nobodys_export`.

**Found by** independent testing of the operator's tools, at 50d8d599.
