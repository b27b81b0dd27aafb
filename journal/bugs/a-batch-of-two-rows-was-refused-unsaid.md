# A batch of two rows was refused, and no guide said so

**Found** by independent testing of the clients, at 27b68234.

**Showed** as "a statement takes one row of parameters at a time" for `executemany` or a JDBC batch.

**Cause.** That is deliberate: values are written into the text, and a run is one job with one commit. The guide left it out.

**Fix.** The guide's limits name it, and what to use. Running such a batch would be a new feature.

**Test.** `tests/clients/test_flight.py` checks the refusal.
