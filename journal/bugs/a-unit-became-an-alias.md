# A unit of time became an alias

**Showed.** `day + INTERVAL 2 QUARTERS` added two seconds, and so for `DECADES` or `MINS`. A search for more found `day + n months`, `'2'::INTERVAL
MONTHS`, `n / 2D` and `t EXCEPTION JOIN u`.

**Cause.** The parser takes any word that it has no use for as an alias.

**Fix.** `QUARTERS`, `DECADES` and `CENTURIES` are read as units. `aliases.rs` looks at each alias that has no `AS`, with the value that it names, and
refuses one that could belong to that.

**Cost.** The sound `last - first years` needs `AS`. Stored views are spared that one rule. A misspelled `LEFT` before `JOIN` is still an alias, as in
other engines.

**Tests.** `tests/sql/test_silent_aliases.py`.

**Found by** independent testing of public reports, at 31fb1c37.
