# Each result of the Python package kept a descriptor

**Showed.** A list of 1,014 small results raised "Too many open files".

**Cause.** Every result was a mapped file, and Python's map keeps a descriptor.

**Fix.** Results of up to 16 MiB are read into memory. That memory is the cost, and a larger result still keeps a descriptor.

**Test.** `test_a_small_result_keeps_no_descriptor`.

**Found by** the testing of the clients.
