# CSV files gave swapped columns, made-up rows and numbers as text

**Showed.** Under declared columns, a file whose header was in another order was read by position. With `on_malformed=skip`, the
lines inside a quoted value became rows. Lines that end in a delimiter made every column text. A decimal of 38 digits was cut.

**Cause.** A header was compared only with the exact declared names. A line that left a quote open was skipped alone, whatever
followed. Inference had its own idea of a whole line. Arrow's parser was asked for one more digit than there is room for.

**Fix.** Each header is compared with the declared names and with the first file's, and is refused unless its order is plain.
A skipped quote is followed to its end, into later pieces if need be, and fails the job if it ends as a value's quote does.
Inference and the reader share one rule. Decimals have a parser of their own.

A later attack found three gaps. One declared name could sit in another place of the header, so `billing` was read from `ship_to`:
that is refused now. `Change ($)` and `Change (%)` counted as one name, so their swap went unseen: signs now count where only they
differ. And a `LIMIT` could take a line inside a value before its quote was followed: a second reader now follows it first.

**Cost.** Files whose headers differ in two names or more need tables of their own. A piece with a skipped quote may read up
to 64 MiB past its end, and may be read twice. A table's options have two new fields.

**Tests.** In `tests/input/test_exact_reading.py`, those of headers, skipping, delimiters and decimals.

**Found by** the outside review of 63ed452, which gave the first cases.
