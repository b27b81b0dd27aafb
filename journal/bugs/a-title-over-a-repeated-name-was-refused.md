# A title over a header that repeats a name was refused

**Showed.** `Sales` over `city;n;share;kg;share` asked for `skip_rows`.

**Cause.** So that `unknown;unknown` would not pass for a header, all names had to differ.

**Fix.** They must only not all be the same.

**Tests.** `test_a_title_over_a_header_that_repeats_one_name_needs_no_option`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
