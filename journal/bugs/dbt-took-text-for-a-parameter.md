# A model's text was taken for a parameter

**Found** in the review of the documents' limits, at 31fb1c37.

**Showed** as an error for `'Dear ${name}'`.

**Cause.** Each statement is a script, whose parameters are filled.

**Fix.** The adapter gives each such name itself as its value.

**Cost.** None.

**Tests.** `test_what_looks_like_a_parameter_is_text`.
