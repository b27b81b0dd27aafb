# A key with a dot was held to the sample of a field

**Showed.** JSON with a key `"a.b"` of times with a zone, and a field `b` of `a` without one, failed on its own sampled line.

**Cause.** The paths of [the parts that are held to their sample](a-late-zone-was-applied-twice.md) were joined by dots, so the two had one path.

**Fix.** They are joined by a NUL character.

**Tests.** `test_a_key_with_a_dot_is_not_held_to_the_sample_of_a_field`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
