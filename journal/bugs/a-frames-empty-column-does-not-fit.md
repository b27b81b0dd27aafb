# A frame's column without values does not fit its table

**Showed.** `pandas.read_csv` gives a column without values as `float64`, and Polars as text. An upload that appends it to a column of another kind fails, though the same file fits
if Reweave reads it.

**Cause.** A frame's types count as declared. Only a column that Reweave itself inferred without a value is offered to a table as NULL.

**Fix.** None was built. Sending such a column as Arrow's null type would lose a type that was meant, in a new table and in queries. The frame's reader would have to count the
NULLs and mark the column, as inference does for text. Cast the column in the frame, or leave it out of an `append`.

**Tests.** `test_a_frames_column_without_values_fits_a_column_of_text` is expected to fail.

**Found by** independent testing of the clients and connectors, at 27b68234.
