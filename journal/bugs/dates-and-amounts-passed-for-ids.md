# Dates and amounts passed for ids, and an edit took the wrong rows

**Showed.** [A fix](edits-went-round-the-check-of-declared-text.md) caused all of these.

| Edit | Outcome |
|---|---|
| `EXISTS (... t.day < c.day)`, with ISO days and the cutoff `20270101` | It deleted all of 2027, where it had been refused |
| `v < '10FEB2027'`, and `v > '+50'` | They deleted `03FEB2028` and `+9`, where they had been refused |
| A subquery over times that end in `+0000`, `UTC` or `+01:00`, and `day < '202702'` | They were refused, where they had run |
| A `MERGE` of 300,000 times that all end in `+01:00` | It took 24 s instead of 0.5 s |

**Cause.** We had guessed that hexadecimal digits, with or without a plus, are an id. But `FEB` and `DEC` are hexadecimal. A subquery checks each text alone, and passed both ISO days and bare digits, which have no common order.
Only three endings of a time were known, so any other was parsed in every reading.

**Fix.** That guess is gone. Alone, a value passes only as an ISO date, as an ISO time in UTC or without a zone, or as a clock with seconds. `+0000` and `UTC` count as UTC. Two times of one length pass with any equal ending.

| Option | Against |
|---|---|
| Tell months from hashes, or the start of a date from an amount | It is a finer guess, whose holes lose rows |
| Check the pairs of a subquery again | It is quadratic in a key's rows |
| Pass any offset alone | Two offsets meet when the clocks change |
| Refuse words alone too | No subquery could then choose among names or UUIDs |

**Cost.** A subquery refuses bare digits, which is new. Ids such as `9649dec6` are refused again. A cast to `VARCHAR` lets both pass.

**What is left.** A subquery still refuses an offset, and still orders a date before `today`. `day < '202702'` is still refused.

**Tests.** `tests/input/test_text_bounds.py`, and `times_with_one_ending_need_no_reading`.

**Found by** the tester of that fix.
