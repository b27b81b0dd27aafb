# The cast that an error advised changed values

**Showed.** It read `1,5E+06` as 1.506, a stray `100,25` among American amounts as 10025, and `1,250 kg` as 1.

**Cause.** The advice dropped every mark that was not the decimal one, and its pattern for quantities stopped at a comma.

**Fix.** It keeps an exponent. If no one reading fits the numbers that it knows of, it names the stray one and offers no cast. The pattern takes the comma, so that its cast fails.

**Cost.** None. A stray value that the sample missed is still unknown to the advice.

**Tests.** `test_the_cast_that_an_error_advises_keeps_an_exponent` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
