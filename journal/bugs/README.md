# Bugs

Each page is one cause: how it showed, why, the fix, what that cost, and the tests. [What the fixes cost](../what-the-fixes-cost.md)
in all has a page of its own. A page says what was open when it was written, and [the known issues](../../docs/known-issues.md) what is open today.
Markers, the intent and the undo have since given way to [one verdict](../one-verdict.md), and their tests have new names.

The pages are grouped by the kind of cause. One that fits two groups stands in only one.
[Open at the limits](open-at-the-limits.md) and [Open in plain use](open-in-plain-use.md) list finds that are not mended yet.

## SQL

### A cast or a choice of type changed a value

- [A dialect was skipped on a guess](a-dialect-was-skipped-on-a-guess.md)
- [A double in one row of an `INSERT` rounded the others](a-double-rounded-the-other-rows-of-an-insert.md)
- [A double rounded a decimal on its way into a table](a-double-rounded-a-decimal-on-its-way-into-a-table.md)
- [A `FLOAT` column rounded a constant](a-float-column-rounded-a-constant.md)
- [A `FLOAT` missed its constant in a list with an integer column](a-float-missed-its-constant-in-a-list.md)
- [A `FLOAT` rounded the amount beside it](a-float-rounded-the-amount-beside-it.md)
- [A cast of a struct lost a field with a capital](a-cast-lost-a-field-with-a-capital.md)
- [A constant made a double of an amount](a-constant-made-a-double-of-an-amount.md)
- [A decimal could not be cast to a boolean](a-decimal-was-no-boolean.md)
- [A FLOAT column rounded the other uses of a bound number](a-float-column-rounded-a-bound-number.md)
- [A half in JSON is rounded away from zero](a-half-in-json.md)
- [A list of structs could not be united with NULL](a-list-of-structs-could-not-be-united-with-null.md)
- [A long integer among floats is rounded](a-long-integer-among-floats-is-rounded.md)
- [A long integer equalled its neighbour's double](a-long-integer-equalled-its-neighbours-double.md)
- [A median of decimals was cut to their scale](a-median-of-decimals-was-cut.md)
- [A rate in a view made a double of an amount](a-rate-made-a-double-of-an-amount.md)
- [A share from a `WITH` query is zero](a-share-from-a-with-query-is-zero.md)
- [A sum was stored without its cents](a-sum-was-stored-without-its-cents.md)
- [A UNION that began with a bare NULL had no type](a-union-that-began-with-null-had-no-type.md)
- [An average of integers or long decimals added doubles](averages-added-doubles.md)
- [An empty list did not fit its column](an-empty-list-did-not-fit-its-column.md)
- [Answers changed since 0.1.0 without a word](answers-changed-since-0-1-0-without-a-word.md)
- [Casts misread text, and made lists of anything](casts-misread-text.md)
- [Casts that the script did not write lost a part of the value](implied-casts-lost-values.md)
- [Constants did not mean what was written](constants-did-not-mean-what-was-written.md)
- [More quotients passed for fractions](outer-and-quoted-quotients-passed-for-fractions.md)
- [Nested casts had other rules](nested-casts-had-other-rules.md)
- [Nested casts miss two rules](nested-casts-miss-two-rules.md)
- [Quotients of integers passed as fractions](quotients-passed-as-fractions.md)
- [Quotients that had been made whole were refused](whole-quotients-were-refused.md)
- [Quotients were compared with fractions](quotients-were-compared-with-fractions.md)
- [Quotients were stored as fractions beside other rows, or nested](quotients-were-stored-beside-fractions.md)
- [Sums and averages of durations and intervals wrapped around](sums-of-spans-wrapped-around.md)
- [The bounds of a series and the default of `lag` went round our casts](arguments-that-went-round-our-casts.md)
- [The branches of a set operation met in other types than DuckDB's](set-operations-met-in-other-types.md)
- [The cast that an error advised changed values](an-advised-cast-changed-values.md)
- [The length of a `VARCHAR` was accepted and dropped](a-varchar-had-no-length.md)
- [The offset of a RANGE frame was bent to its key's type](range-offsets-that-were-changed.md)

### A time lost its zone, its unit or its range

- [A bound in nanoseconds lost its row](a-bound-in-nanoseconds-lost-its-row.md)
- [A computed bound drops its row](a-computed-bound-drops-its-row.md)
- [A computed or stored time in UTC passed for a local one](a-computed-time-in-utc-passed-for-a-local-one.md)
- [A format of seconds made times of ids](a-format-of-seconds-made-times-of-ids.md)
- [A range of dates lost its last item](a-range-of-dates-lost-its-last-item.md)
- [A series of dates dropped the hours of its step](a-series-of-dates-dropped-hours.md)
- [A stored time of day could not be compared with a constant in a select list](times-of-day-were-not-compared.md)
- [A time in a named zone was stored unlike its cast](a-zoned-time-was-stored-unlike-its-cast.md)
- [A time in text lost its last digits as it was stored](a-time-in-text-lost-its-last-digits.md)
- [A unit in the singular, or a short one, counted days](a-singular-unit-counted-days.md)
- [A zoned time in a list is stored by UTC](a-zoned-time-in-a-list-is-stored-by-utc.md)
- [An old time in a named zone was printed as another instant](offsets-lost-their-seconds.md)
- [Functions of times lost hours and years, and took numbers for times](functions-of-times-lost-hours-and-years.md)
- [Nanoseconds could not meet the year 9999](nanoseconds-beside-the-year-9999.md)
- [Summer time ended in 2099](summer-time-ended-in-2099.md)
- [Times of day were united with text as times](times-of-day-were-united-with-text-as-times.md)

### A function or a clause had the wrong meaning

- [`GROUP BY ALL` had two meanings](group-by-all-had-two-meanings.md)
- [`substr` with a negative start gave the whole text](substr-ignored-a-negative-start.md)
- [`trim` kept a no-break space](trim-kept-a-no-break-space.md)
- [`trunc` keeps a decimal's places](trunc-kept-a-decimals-places.md)
- [`try_strptime` dropped sound times](try-strptime-dropped-sound-times.md)
- [`try_strptime` gave NULL for a whole clock beside `PM`](a-whole-clock-beside-pm-gave-null.md)
- [`||` of lists and `regexp_like` passed over a NULL](null-arguments-were-passed-over.md)
- [A `DISTINCT` call saw the NULLs of another](a-distinct-call-saw-anothers-nulls.md)
- [A `NOT NULL` column was called nullable](a-not-null-column-was-called-nullable.md)
- [A check for NULLs found none in a column that was declared NOT NULL](not-null-was-trusted.md)
- [A comment was run as SQL, or hid the lines after it](comments-were-run.md)
- [A NULL struct hid a field that was NOT NULL](a-null-struct-hid-a-required-field.md)
- [A RANGE frame took a negative offset, which its summaries did not cover](negative-range-offsets.md)
- [A window frame was measured along another call's order](windows-that-shared-an-order.md)
- [An aggregate of a float that was also its key saw 0.0 for -0.0](a-key-lost-its-sign.md)
- [Calls of `last` with one order took different rows](calls-of-last-took-different-rows.md)
- [Calls that ignored the order of their rows](calls-that-ignored-an-order.md)
- [Clauses were parsed and then ignored](clauses-that-were-ignored.md)
- [DISTINCT was ignored by some aggregates where a key is kept whole](distinct-that-was-ignored.md)
- [Equal values had a standard deviation](equal-values-had-a-spread.md)
- [Functions differed from their namesakes in other systems](functions-differed-from-every-other-system.md)
- [Functions of texts, lists and numbers gave wrong values in corners](functions-gave-wrong-values-in-corners.md)
- [IGNORE NULLS went to an inner call](ignore-nulls-went-to-an-inner-call.md)
- [Some window frames remembered rows that had left them](frames-that-subtract.md)
- [The items of a list lost their order](a-lists-items-lost-their-order.md)

### A name meant the wrong column, table or function

- [A map's key lost its capitals](a-maps-key-lost-its-capitals.md)
- [A name's case chose its meaning](a-names-case-chose-its-meaning.md)
- [A pivot took a field for a column](a-pivot-took-a-field-for-a-column.md)
- [A user's column took the name of one of ours](a-column-took-the-name-of-one-of-ours.md)
- [A `DELETE` took a keyword for an alias](a-delete-took-a-keyword-for-an-alias.md)
- [A broken table named `range` failed everybody's `range()`](a-table-named-range.md)
- [A column could be given an empty name](a-column-could-be-given-an-empty-name.md)
- [A frame with a capital did not hide its table](a-frame-with-a-capital-hid-nothing.md)
- [A location in quotes meant a named table](a-location-in-quotes-meant-a-named-table.md)
- [A macro read the caller's column, or was not called](macros-that-were-passed-over.md)
- [A name took another table's column for its case](a-name-took-another-tables-column-for-its-case.md)
- [A name was read from the wrong table, or from the outer row](names-bound-to-the-wrong-table.md)
- [A namesake refuses a sound subquery](a-namesake-refuses-a-sound-subquery.md)
- [A quoted name changed its line end](a-quoted-name-changed-its-line-end.md)
- [A series in capitals was unknown](a-series-in-capitals-was-unknown.md)
- [A sort key missed an alias in quotes](a-sort-key-missed-a-quoted-alias.md)
- [A stored function named `rollup` changed others' sums](a-function-named-rollup.md)
- [A subquery's column hid an outer table of the same name](a-column-hid-an-outer-table.md)
- [A unit of time became an alias](a-unit-became-an-alias.md)
- [An alias hid an outer column](an-alias-hid-an-outer-column.md)
- [An alias named `from` was refused](an-alias-named-from-was-refused.md)
- [Columns that should have matched by name did not](names-that-missed-their-match.md)
- [Constants were taken for each other](constants-were-taken-for-each-other.md)
- [Equal constants were one key of a `ROLLUP`](equal-constants-were-one-key.md)
- [A plain constant key took the place of equal constants](a-plain-constant-key-took-equal-constants.md)
- [Different expressions shared a name, and so a value](expressions-that-shared-a-name.md)
- [HAVING missed the alias of a key](having-missed-the-alias-of-a-key.md)
- [Of two columns with one name, an outer query read the second](the-second-namesake-took-the-name.md)
- [Text on the next line became an alias, after the word `options`](continued-text-became-an-alias.md)
- [The name of a series meant an outer column](a-series-name-meant-an-outer-column.md)
- [Two tables of one name were taken for one](tables-that-shared-a-name.md)

### A rewrite of the plan changed the answer

- [A hot key's count of lists missed their NULLs](a-count-of-lists-missed-their-nulls.md)
- [`error(text)` in a subquery of an unused column was dropped](a-check-in-an-unused-subquery-was-dropped.md)
- [`input_file_name()` parted the copies of a `WITH` query](input-file-name-parted-the-copies-of-a-query.md)
- [A correlated subquery gave one result to outer rows that only looked alike](outer-rows-that-looked-alike.md)
- [A file name in a subquery loaded files twice](a-file-name-in-a-subquery-loaded-files-twice.md)
- [A recursion that started from no rows ran no round](an-empty-recursion-ran-no-round.md)
- [A small round looked for the users of a subquery in the wrong rows](a-small-round-looked-at-other-rows.md)
- [A subquery's order was dropped under an aggregate](a-subquerys-order-was-dropped.md)
- [A subquery's order was lost in a join, a UNION ALL or an unnest](a-join-or-a-union-dropped-an-order.md)
- [A WITH query with an `unnest` or a LATERAL was computed anew for each use](a-with-query-with-a-lateral-was-computed-twice.md)
- [Each round of a recursion drew a `WITH` query anew](each-round-drew-a-with-query-anew.md)
- [NOT IN and `arg_max` drew twice](draws-that-were-copied.md)
- [NOT IN could see other values when it looked for NULLs](not-in-looked-twice.md)
- [One value was computed twice, and came out differently](values-computed-twice.md)
- [Our fixes for NaN and nested NULLs missed comparisons that later passes made](comparisons-that-later-passes-made.md)
- [The optimizer's rewrites changed answers](unsound-rewrites.md)
- [Two checks were dropped with their columns](two-checks-were-dropped-with-their-columns.md)

### Rows that the query excludes were computed, and failed it

- [`replace_where` cast a partition that its guard excluded](replace-where-cast-a-guarded-partition.md)
- [A `MERGE` cast the text of a row that it deleted](a-merge-cast-the-text-of-a-deleted-row.md)
- [A cast saw the rows that a later IN excludes](a-cast-came-before-a-later-in.md)
- [A clause without a match used the side that it lacked](a-clause-used-the-side-that-it-lacked.md)
- [A correlated subquery failed for outer rows that did not need it](subqueries-of-excluded-rows.md)
- [A key that may fail either failed for excluded rows, or was no key](keys-that-may-fail.md)
- [A null-safe join failed on a cast without having a pair](a-null-safe-join-failed-without-a-pair.md)
- [A range join computed the ends of rows that its condition excludes](a-range-join-computed-the-ends-of-excluded-rows.md)
- [A sampling stage met rows that a LIMIT had left out](a-sample-passed-a-limit.md)
- [A subquery without outer columns failed under a CASE that no row took](a-subquery-that-no-row-needed.md)
- [A thinned cross join made up rows that failed](a-thinned-cross-join-made-up-rows.md)
- [A view's column failed for rows that a join excludes](a-views-column-failed-before-its-join.md)
- [An inequality across a cross join failed on rows that a later join excludes](an-inequality-of-a-cross-join-saw-excluded-rows.md)
- [Rows that the query had excluded failed the job](excluded-rows-failed-jobs.md)

### Valid SQL could not be planned

- [`FETCH FIRST ? ROWS` was refused](fetch-refused-a-parameter.md)
- [A list with quoted amounts could not be unnested](a-list-with-quoted-amounts-could-not-be-unnested.md)
- [A subquery in a LEFT JOIN's ON, and three other valid forms, were refused](valid-queries-that-were-refused.md)
- [A view that asks for file names could not be described](a-view-with-file-names-could-not-be-described.md)
- [Everyday clauses were refused](everyday-clauses-were-refused.md)
- [Everyday forms with JSON's arrows, lists and subqueries were refused](arrows-and-subqueries-were-misparsed.md)
- [Everyday subscripts and constants were refused](subscripts-and-constants-that-were-refused.md)
- [Five everyday forms were refused, or failed the job](five-everyday-forms-were-refused.md)
- [More everyday keys and clauses were refused](keys-and-clauses-that-were-refused.md)
- [Nested NOT IN and a median with a subquery could not be planned](subqueries-that-could-not-be-planned.md)
- [Plain windows were refused, and a sort of no rows could panic](windows-that-were-refused-or-panicked.md)
- [Some uses of intervals, and some standard forms, were refused](intervals-and-standard-forms-were-refused.md)
- [The `unnest` of a struct was refused in a subquery or a view](an-unnested-struct-was-refused.md)

### A plan grew too large, or a join tried every pair

- [A BIGINT beside a double tried every pair](a-bigint-beside-a-double-tried-every-pair.md)
- [A chain of `WITH` queries or views doubled the plan at each step](a-chain-of-steps-doubled-the-plan.md)
- [A condition that may fail came after its join, which then paired all rows](conditions-that-came-after-their-join.md)
- [A cross join was hidden from the table that links its sides](a-cross-join-was-hidden-from-its-keys.md)
- [A full join made all its pairs only to drop them](a-full-join-made-pairs-only-to-drop-them.md)
- [A join that spelled out that NULLs are equal tried every pair](a-null-safe-join-tried-every-pair.md)
- [A left join made all its pairs only to drop them](a-left-join-made-pairs-only-to-drop-them.md)
- [A long sum of decimals is slow to plan](a-long-sum-of-decimals-is-slow-to-plan.md)
- [An average of doubles made the pairs](an-average-of-doubles-made-the-pairs.md)
- [Each window that needs its whole key copied all those before it](windows-copied-those-before-them.md)
- [Everyday filters no longer skipped row groups or partitions](filters-that-stopped-skipping.md)
- [Nested expressions and LATERALs doubled the plan with each level](plans-that-doubled.md)
- [Queries with small answers took the square of their rows, and in effect never ended](small-answers-that-took-the-square.md)
- [Six steps of CASE were too large to plan](filters-that-grew.md)
- [Some joins of three tables paired nearly all rows](joins-that-lacked-a-key.md)
- [Two more joins tried every pair](two-more-joins-tried-every-pair.md)

## Reading

### The lines, header or delimiter of a text file were misread

- [A bare item hid a missing comma in a JSON array](a-bare-item-hid-a-missing-comma.md)
- [`null_value` replaced `null_regex`](one-option-for-null-replaced-the-other.md)
- [A `LIMIT` gave a line from inside a quoted value](a-limit-tried-the-middle-of-a-quoted-value.md)
- [A column of lists with bars lost its first row](lists-with-bars-passed-for-a-table.md)
- [A comma too many moved a CSV line's values into an empty last column](a-comma-too-many.md)
- [A comment in a value hid the rest of its line](a-values-comment-hid-its-line.md)
- [A declared `BOOLEAN` refused `Y` and `yes`, which a cast takes](declared-booleans-refused-yes.md)
- [A last line feed hides a file of returns](a-last-line-feed-hides-a-file-of-returns.md)
- [A name that a file repeats is numbered otherwise than in DuckDB](repeated-names-in-a-file.md)
- [A row of NULLs was dropped among lines that end in a tab](a-row-of-tabs-was-dropped.md)
- [A row of one repeated word passed for a header](a-repeated-word-passed-for-a-header.md)
- [A row of text that equals the header was dropped](a-row-like-the-header-was-dropped.md)
- [A stray return was fatal if lines ended in a delimiter](a-last-delimiter-made-a-return-fatal.md)
- [A title over a header that repeats a name was refused](a-title-over-a-repeated-name-was-refused.md)
- [A title straight over a table of tabs was refused](a-title-over-tabs-was-refused.md)
- [An inch mark hides a file of returns](an-inch-mark-hides-a-file-of-returns.md)
- [CSV files gave swapped columns, made-up rows and numbers as text](csv-was-misread.md)
- [Declared types and options of CSV changed values in ways that nobody asked for](readers-bent-values.md)
- [Lines of returns under a line feed become one value](returns-under-a-line-feed-become-one-value.md)
- [Lines that end in a carriage return were refused](lines-that-end-in-returns-were-refused.md)
- [One declared name made a row pass for the header](one-name-made-a-row-a-header.md)
- [One number among words closed a file of semicolons](one-number-among-words-closed-a-file.md)
- [Skipping made rows of lines that were no records, and hid how many it left out](skipping-made-rows-of-inner-lines.md)
- [The error for an escaped quote named no option](an-escaped-quote-named-no-option.md)
- [The header and first rows of one column passed for a title](rows-of-one-column-passed-for-a-title.md)
- [Values of two lines hid a table under a title](values-of-two-lines-hid-a-table.md)

### A type was inferred from too few values

- [A column kept the readings of its first file](a-column-keeps-the-readings-of-its-first-file.md)
- [A column that was renamed outright was NULL](a-renamed-column-was-null.md)
- [A column without values made text of stored numbers](an-empty-column-made-text-of-numbers.md)
- [A file of dates took the zone from a folder's timestamps](dates-took-the-zone-from-timestamps.md)
- [A key with a dot was held to the sample of a field](a-key-with-a-dot-was-held-to-a-field.md)
- [A Parquet column without values changed the type for all other files](an-empty-column-chose-the-type.md)
- [A Parquet column without values was refused for its type](a-column-of-nulls-was-refused.md)
- [A time with a zone after the sample was shifted twice](a-late-zone-was-applied-twice.md)
- [A union with a file without rows makes text of a table](a-union-with-a-file-without-rows-makes-text.md)
- [An empty list makes text of numbers](an-empty-list-makes-text-of-numbers.md)
- [Durations of different units were read as one column](durations-of-different-units.md)
- [Durations outside the sample mixed their units](unsampled-durations-mixed-their-units.md)
- [Inferred times lost their zone, or were compared as text](inferred-times-lost-their-zone.md)
- [Numbers that the sample missed were text, without a note if they were nested](numbers-that-the-sample-missed.md)
- [One file broke a declared column](one-file-broke-a-declared-column.md)
- [Sound files were refused as having renamed a column](sound-files-passed-for-renamed.md)
- [What a sample missed was dropped, rounded or reinterpreted](inferred-tables-bent-values.md)

### Text that looks like numbers or times was compared as text

- [A date without dashes took every row](a-date-without-dashes-took-every-row.md)
- [`count` took a late `NA` for a value](count-took-a-late-na-for-a-value.md)
- [A `DELETE` read declared text as values](a-delete-read-declared-text-as-values.md)
- [`replace_where` took declared dates by the alphabet, and so did an edit beside a word](replace-where-took-declared-dates-by-the-alphabet.md)
- [Edits went round the check of declared text, and it made all pairs of a subquery](edits-went-round-the-check-of-declared-text.md)
- [Dates and amounts passed for ids, and an edit took the wrong rows](dates-and-amounts-passed-for-ids.md)
- [A check of inferred text made an inner join of an outer one](a-check-made-an-inner-join-of-an-outer-one.md)
- [A name in another case hid the note of an export](another-case-hides-the-note-of-an-export.md)
- [A point that may mark thousands escaped its check](points-escaped-their-check.md)
- [A recursion lost the mark of inferred text](a-recursion-lost-the-mark-of-inferred-text.md)
- [A sort by a function lost its check](a-sort-by-a-function-lost-its-check.md)
- [A window split a day that had two spellings](a-window-split-a-day-with-two-spellings.md)
- [A word hid the order of two added values](a-word-hid-the-order-of-two-added-values.md)
- [Added amounts passed for ids](added-amounts-pass-for-ids.md)
- [Added codes pass for quantities](added-codes-pass-for-quantities.md)
- [Added text that was gone still refused queries](added-text-that-was-gone-still-refused-queries.md)
- [An address passed for a price](an-address-passed-for-a-price.md)
- [An empty sample lost its note](an-empty-sample-lost-its-note.md)
- [Another shop's spelling refused a load](another-shops-spelling-refused-a-load.md)
- [Durations and units were passed over](durations-and-units-were-passed-over.md)
- [EXCEPT made plain text of numbers](except-made-plain-text-of-numbers.md)
- [Going back lost a column's note](going-back-lost-a-columns-note.md)
- [More numbers went by the alphabet](more-numbers-went-by-the-alphabet.md)
- [More zones went by their clocks](more-zones-went-by-their-clocks.md)
- [Nested text was grouped by its spelling](nested-text-was-grouped-by-its-spelling.md)
- [Overwriting partitions ignored the table's note](overwriting-partitions-ignores-the-tables-note.md)
- [Some added values gained no note](some-added-values-gained-no-note.md)
- [Stored text lost its note in three ways](stored-text-lost-its-note.md)
- [The afternoon came before the morning](the-afternoon-came-before-the-morning.md)
- [The greatest struct went by the alphabet](the-greatest-struct-went-by-the-alphabet.md)
- [The note of UTC outlived its rows](the-note-of-utc-outlived-its-rows.md)
- [Times with a zone's name went by the alphabet](times-with-a-zones-name-went-by-the-alphabet.md)
- [Times with offsets from GMT went by their clocks](offsets-from-gmt-went-by-their-clocks.md)
- [Two orders of day and month met](two-orders-of-day-and-month-met.md)

### Missing input, or a failed download, passed for data

- [A `_SUCCESS` vouched for other folders](a-success-file-vouched-for-other-folders.md)
- [A compressed file without bytes passed for one without rows](compressed-files-without-bytes.md)
- [A day's empty download erased that day](a-days-empty-download-erased-that-day.md)
- [A failed download emptied a table](a-failed-download-emptied-a-table.md)
- [A folder that was missing from one of several buckets gave a short answer](a-bucket-without-its-folder.md)
- [A line without names emptied a table](a-line-without-names-emptied-a-table.md)
- [A missing correction chose the rows to delete](a-missing-correction-chose-rows-to-delete.md)
- [A missing day was noticed only by plain constants](a-missing-day-was-noticed-only-by-plain-constants.md)
- [A missing day that a filter listed erased its rows](a-listed-day-went-unseen.md)
- [A missing day's stored values were updated to NULL](a-missing-day-was-updated-to-null.md)
- [A missing folder emptied a stored day that a join picked](a-missing-folder-emptied-a-stored-day.md)
- [A namesake in another schema emptied a table](a-namesake-in-another-schema-emptied-a-table.md)
- [A server's message that named the day passed for a row](a-message-that-named-the-day-passed-for-a-row.md)
- [An empty download hid in a subquery](an-empty-download-hides-in-a-subquery.md)
- [An empty object outside the partitions failed a query](an-empty-object-failed-a-query.md)
- [An empty object satisfied a pattern, and an overwrite lost its rows](an-empty-object-satisfied-a-pattern.md)
- [An error page or a first row passed for a CSV header](anything-passed-for-a-header.md)
- [Blank input erased rows that came while its job waited](blank-input-erased-rows-that-came-later.md)
- [Messages and blank compressed files still replaced rows](messages-and-blank-parts-replaced-rows.md)
- [Missing folders got past the rule for stored partitions](missing-folders-got-past-the-second-rule.md)
- [More namesakes emptied a table](more-namesakes-emptied-a-table.md)
- [Some failed downloads got past their check](failed-downloads-got-past-their-check.md)
- [Writes that lost no row were refused for an empty input](writes-that-lost-nothing-were-refused.md)

### A location stood for the wrong files or partitions

- [A `chmod`, a hard link or another mount's inodes failed a job](a-chmod-failed-a-job.md)
- [A Delta table in a bucket could not be used if its name had a space](a-hint-was-sought-in-another-folder.md)
- [A file with a link to it was read twice if its permissions changed during the listing](a-linked-file-was-read-twice.md)
- [A folder's listing left out what it could not look at, and a pipe was an empty file](short-listings.md)
- [A location gave files that were not its own](a-location-gave-files-that-were-not-its-own.md)
- [A location stood for too few files, too many, or the wrong ones](locations-named-other-files.md)
- [A pattern saw other files than its folder](a-pattern-saw-other-files-than-its-folder.md)
- [A query read the files of a table's unfinished first job](a-first-jobs-files-passed-for-parquet.md)
- [A registered folder with a dot passed for a file](a-folder-with-a-dot-passed-for-a-file.md)
- [A second link gets past a stream's log](a-second-link-gets-past-a-streams-log.md)
- [A stream without a batch showed its uncommitted files](a-stream-without-a-batch-showed-its-files.md)
- [An input that was rewritten with the same size and time was read as the pinned one](rewritten-input-went-unnoticed.md)
- [Another file passed for the one that a job had pinned](other-contents-passed-for-the-pinned-ones.md)
- [Declaring only a folder's column gave all the others too](only-a-folders-column-gave-all-columns.md)
- [Different partition folders had one value](undecodable-folder-values-were-merged.md)
- [Files that a stream of Spark's had not committed were read as rows](uncommitted-files-of-a-stream-were-read.md)
- [One odd folder in a location made a column NULL for all the others](one-odd-folder-cost-all-their-values.md)
- [Partition columns were NULL because of one other file](partition-values-were-lost.md)
- [Two kinds of path led to another table than was meant](a-path-led-to-another-table.md)
- [With `truncated_rows`, a CSV column that only the folders had was NULL](truncated-rows-hid-a-folders-value.md)

### A Parquet file or a Delta log was misread, or wrongly skipped

- [`IS NULL` skipped a Delta file whose NULLs nobody had counted](uncounted-nulls-were-skipped.md)
- [A bound that had wrapped round hid rows](a-wrapped-bound-hid-rows.md)
- [A column was NULL although its value was there, or held another column's](columns-were-matched-wrongly.md)
- [A commit file with only a newline was read as a commit that changes nothing](a-blank-commit-file-was-passed-over.md)
- [A commit file without bytes was read as a commit that changes nothing](an-empty-commit-file-was-passed-over.md)
- [A damaged commit gave other rows](a-damaged-commit-gave-other-rows.md)
- [A damaged checkpoint gave other rows](a-damaged-checkpoint-gave-other-rows.md)
- [A damaged checkpoint that nobody needed held a `VACUUM` for ever](a-damaged-checkpoint-held-a-vacuum.md)
- [A Delta file was skipped by a bound whose offset from UTC lacked its seconds](bounds-with-cut-offsets.md)
- [A filter skipped a Parquet file by statistics that had been rounded](rounded-statistics-skipped-rows.md)
- [A flipped bit in a Parquet file changed the answer, although the file had checksums](parquet-damage-went-unnoticed.md)
- [A flipped bit in a Parquet footer's statistics skipped rows that matched](damaged-statistics-cost-rows.md)
- [A flipped bit in our own Parquet file gave other rows](a-flipped-bit-in-our-parquet-gave-other-rows.md)
- [A misspelt column of a Delta table was NULL](a-misspelt-delta-column-was-null.md)
- [A scan skipped a row whose cast gave a negative zero](a-scan-skipped-a-negative-zero.md)
- [A stale `_last_checkpoint` closed a whole table](a-stale-hint-closed-a-table.md)
- [A version could not get its partition](a-version-could-not-get-its-partition.md)
- [A version whose first commits were gone was read in part](a-log-without-its-start-was-read-in-part.md)
- [Dates that Spark wrote in the Julian calendar were days off](julian-dates-were-days-off.md)
- [Delta tables were misread where Spark spells things in other ways](sparks-spellings-were-misread.md)
- [INT96 lost its nanoseconds although they were declared](int96-lost-its-nanoseconds.md)
- [The cache kept more than was promised](the-cache-kept-more-than-was-promised.md)
- [The cache served the rows of a file that had been replaced](the-cache-served-old-rows.md)

## Writing

### A write changed the wrong rows, or stored other values

- [`CREATE OR APPEND` ignored its `PARTITIONED BY`](create-or-append-ignored-its-partitioning.md)
- [`merge_schema` brought back a column that its query never had](merge-schema-brought-back-a-dropped-column.md)
- [`OPTIMIZE` ignored a condition with a subquery](optimize-ignored-a-subquery.md)
- [`OPTIMIZE` moved the time of a partition, as Spark reads it](a-rewrite-moved-a-partitions-time.md)
- [`overwrite_partitions` kept the partition -0.0 beside a new one of 0.0](a-partition-of-negative-zero-stayed.md)
- [`replace_where` and constraints were planned by a bare DataFusion](conditions-bypassed-our-sql.md)
- [`replace_where` deleted a day by the alphabet](replace-where-deleted-by-the-alphabet.md)
- [`replace_where` refused a number in quotes](a-number-in-quotes-in-replace-where.md)
- [`SET *` took the first of two namesakes](a-star-took-the-first-namesake.md)
- [A `MERGE` chose a row's clause several times](a-merge-chose-a-clause-several-times.md)
- [A `MERGE` refused a column without values](a-merge-refused-a-column-without-values.md)
- [A `PARTITION` clause refused a date without dashes](a-partition-refused-a-date-without-dashes.md)
- [A `PARTITION` clause rounded its value](a-partition-clause-rounded-its-value.md)
- [A change ignored the columns that its table was declared with](a-change-ignored-the-declared-columns.md)
- [A condition left its clause of a `MERGE`](a-condition-left-its-clause-of-a-merge.md)
- [A COPY changed values, or left a table that others misread](writes-changed-values.md)
- [A new `TIMESTAMP` column closed its table to every reader](a-new-column-made-an-invalid-protocol.md)
- [A placeholder became the name of a partition](a-placeholder-became-a-partition.md)
- [A write beside `RENAME COLUMN` filled the wrong columns](a-write-filled-renamed-columns.md)
- [An edit reported only the rows of its new files](an-edit-reported-the-rows-of-its-files.md)
- [An edit that was sent as a query counted the rewritten rows](a-drivers-query-counted-rewritten-rows.md)
- [REPLACE WHERE refused a bound date](replace-where-refused-a-bound-date.md)

### A constraint was not enforced as it was declared

- [A `VARCHAR(n)` with an inch mark in its name took no rows](a-varchar-with-an-inch-mark-took-no-rows.md)
- [A `VARCHAR(n)` within a list, a map or a struct took texts of any length](a-nested-varchar-took-any-length.md)
- [A constraint saw a `CHAR(n)` inside a struct without its padding](a-char-in-a-struct-was-not-padded.md)
- [A constraint saw a `CHAR(n)` without its padding](a-constraint-saw-a-char-unpadded.md)
- [A padded `CHAR(n)` got past its constraint](a-padded-char-got-past-its-constraint.md)
- [Constants in constraints had other types than in Spark](constants-in-constraints-differed-from-spark.md)
- [Four more forms of constraint were enforced with another meaning than Spark's](constraints-that-spark-reads-otherwise.md)

### Two writers raced, or one outlived its turn

- [`CREATE OR REPLACE TABLE` dropped a table that was made while it ran](a-replace-dropped-a-table-made-meanwhile.md)
- [A `DELETE` took rows that were appended as it started](a-delete-took-rows-that-were-appended-as-it-started.md)
- [A `DELETE` went by what a name had meant before](a-delete-went-by-a-name-of-before.md)
- [A `DROP` left no fence](a-drop-left-no-fence.md)
- [A `VACUUM` and two makers of one table waited for each other](a-vacuum-kept-its-place-while-it-waited.md)
- [A confirmed commit rested on files that nobody had synced](a-commit-rested-on-unsynced-files.md)
- [A free name was taken for a commit](a-free-name-was-taken-for-a-commit.md)
- [A job that had read the partition of 0 missed another writer's rows in that of -0.0](a-negative-zero-hid-a-conflict.md)
- [A job that read its table by another path overwrote others' commits](second-mount-hid-a-conflict.md)
- [A killed Spark's draft failed an append](a-killed-sparks-draft-failed-an-append.md)
- [A late first commit became a version that never was](a-late-commit-filled-a-cleaned-version.md)
- [A new table took in an export](a-new-table-took-in-an-export.md)
- [A new VARCHAR(n) column failed a running INSERT](a-new-varchar-column-failed-a-running-insert.md)
- [A note made edits of other partitions conflict](a-note-made-edits-of-other-partitions-conflict.md)
- [A note that a column gained widened a DELETE](a-gained-note-widened-a-delete.md)
- [A rewrite of a table undid a column that was added meanwhile](a-rewrite-undid-a-new-column.md)
- [A stray commit closed a table that was made anew](a-stray-commit-closed-a-new-table.md)
- [A table that is made anew during a commit's write gets that commit](a-table-made-anew-during-a-commit.md)
- [A table was made over a folder of another table's files](a-table-was-made-over-an-archive.md)
- [A table's old job overwrote its retry](a-tables-old-job-outlived-its-retry.md)
- [A VACUUM waits for the making of another table](a-vacuum-waits-for-another-tables-maker.md)
- [An `INSERT` was confirmed into a table that had been dropped](an-insert-went-into-a-dropped-table.md)
- [An `UPDATE` missed the rows that a `MERGE` had inserted](an-update-missed-a-merges-rows.md)
- [An append was undone although a later commit was made from its rows](an-undo-took-back-rows-that-others-had-read.md)
- [An id was confirmed while Spark could still replace its commit](an-id-was-confirmed-while-spark-could-replace-it.md)
- [Cleaning the log aborted an UPDATE of the same cluster](cleaning-the-log-aborted-an-update.md)
- [Cleaning the log failed a query of the newest version](cleaning-the-log-failed-a-query.md)
- [One unknown day stopped the load of another](one-unknown-day-stopped-the-load-of-another.md)
- [Spark wrote over a confirmed commit](spark-wrote-over-a-commit.md)
- [The undoing of a broken commit could take back one that had been confirmed](an-undo-took-back-a-confirmed-commit.md)
- [Two jobs that overlapped made one table inside the other](two-new-tables-were-nested.md)

### A job's id was reported wrongly, or committed twice

- [`--retry` committed an id again after its table was rebuilt, moved or unmounted](a-retry-committed-a-committed-id.md)
- [`jobs` misjudged which commits were lost](jobs-misjudged-lost-commits.md)
- [`scanned_bytes` left out a scan that was joined with a small table](scanned-bytes-left-out-a-joined-scan.md)
- [`status` and `cancel` denied a commit once `_runs/` was cleaned](status-needed-the-venues-files.md)
- [`status`, `jobs` and `events` told an old state](jobs-and-events-asked-no-table.md)
- [A commit did not name the owner of its id](a-commit-did-not-name-its-owner.md)
- [A committed id gave 1 while a gateway answered 404, 405, 407 or 409](a-refused-listing-meant-no-commit.md)
- [A committed id gave 75 after a `RESTORE` and a `VACUUM`](a-restore-passed-for-a-repair.md)
- [A committed id had no outcome once its script was refused](a-committed-script-that-is-now-refused.md)
- [A confirmed append took a log past its limit](an-append-took-a-log-past-its-limit.md)
- [A coordinator that stopped as it accepted a `COPY` left its marker behind](a-marker-outlived-its-job.md)
- [A dropped table that was deleted by hand left its successor's failures unknown](a-deleted-namesake-left-a-failure-unknown.md)
- [A job could stay `committing` or `unknown` for ever](commits-that-hung-or-starved.md)
- [A job failed at its commit for a cleaned log or a busy half minute](commits-that-gave-up-needlessly.md)
- [A job made a commit that no reading could confirm](a-commit-that-could-not-be-read.md)
- [A job stayed `unknown` for days, since its table had gained a feature](an-unknown-feature-left-a-job-unknown.md)
- [A job that was aborted just before a crash did not say why](an-abort-lost-its-cause.md)
- [A job that was set aside left an empty commit, or an empty table](failures-left-empty-commits.md)
- [A job whose table was deleted for good was kept for ever](a-deleted-table-kept-its-job.md)
- [A refused repeat took a commit back](a-refused-repeat-took-a-commit-back.md)
- [A forgotten id showed `failed` once it came with another script](a-forgotten-id-showed-failed.md)
- [A successor made a reported failure `unknown` again, and an outage kept a job for ever](a-successor-doubted-a-reported-failure.md)
- [A table feature that came and went let a failed job commit](a-passing-feature-let-a-failed-job-commit.md)
- [An id committed again once its dropped table had been deleted](an-id-outlived-its-deleted-table.md)
- [An id could commit twice, since only the job log knew of its commit](once-rested-on-the-job-log.md)
- [An id from another folder gave 0, though its relative input was another file](a-relative-input-from-another-folder-gave-0.md)
- [An id that had committed could still exit with 1](exit-1-for-an-id-that-had-committed.md)
- [An id that had committed exited with 1 or 2 when its table was never heard](a-lookup-that-died-denied-a-commit.md)
- [An id that had committed exited with 1 when its table was slow or its records were hard to read](a-failure-was-repeated-unchecked.md)
- [An id that had committed exited with 1 when its table's log could not be read](a-damaged-log-denied-a-commit.md)
- [An id that had committed exited with 1 while its table was outside `--allow-write`](a-table-that-was-only-readable-was-not-asked.md)
- [An id that had expired gave its former job's rows](an-expired-id-gave-anothers-rows.md)
- [An id that no cluster remembers is not refused for another table](an-id-for-another-table.md)
- [Exit codes and advice invited a second run of a job that had committed](exit-codes-that-invite-a-second-run.md)
- [No job with an id could write a table whose predecessor's store was retired](a-former-tables-store-stopped-its-successor.md)
- [The same id from another folder exited with 0, and wrote nothing](an-id-from-another-folder.md)
- [Words in a path changed an exit code](errors-were-sorted-by-the-users-path.md)

### A cancel or a retry went by only part of what had happened

- [`--retry-failed` undid the cancel of a run that had also failed](a-failure-hid-a-cancel-of-the-same-run.md)
- [`--retry-failed` undid the cancel of another cluster's run](retry-failed-undid-a-cancel-elsewhere.md)
- [`cancel` gave 0 for a committed id while its store was paused](cancel-called-a-committed-id-cancelled.md)
- [`cancel` kept giving 75 for a preparing job whose table could only be read](a-cancel-on-a-read-only-table.md)
- [`cancel` said "the job will not run", and it ran after a restart](an-unconfirmed-cancel-made-a-promise.md)
- [`cancel` wrote its abort inside another table, and even inside `_delta_log`](a-cancel-wrote-into-a-refused-place.md)
- [A `VACUUM` that had deleted admitted a cancel once it had failed](a-failed-vacuum-admitted-a-cancel.md)
- [A cancel went by the answer to an earlier one](a-cancel-went-by-an-earlier-calls-answer.md)
- [A confirmed cancel missed a retry that had begun on another cluster](a-cancel-missed-a-retry-in-preparation.md)
- [A crash keeps a failure from its retry](a-crash-keeps-a-failure-from-its-retry.md)
- [A late write brought a marker back, and a cancelled job committed](a-late-write-brought-a-marker-back.md)
- [A late write let a replaced coordinator commit a job that had failed](a-late-write-let-a-replaced-coordinator-commit.md)
- [A restart forgot the cancel of a job that had yet to find its table](a-restart-forgot-an-unconfirmed-cancel.md)
- [A retry committed after a later `cancel` had given 0](a-retry-overtook-a-cancel.md)
- [A retry overtook a cancel during its upload, or across a restart](a-retry-asked-its-table-too-late.md)
- [A retry that failed took another's sign away](a-failed-retry-took-anothers-sign.md)
- [A retry that had had its first answer committed after a confirmed cancel](a-cancel-missed-a-retrys-first-request.md)
- [A run that was cancelled on another cluster stayed `unknown`](an-abort-elsewhere-left-a-run-unknown.md)
- [A slow store, or a slow script, kept a cancel from being confirmed](a-slow-store-kept-a-cancel-unconfirmed.md)
- [After a retry was lost with its coordinator, `--retry-failed` never ran the id again](a-lost-retry-stopped-retry-failed.md)
- [After one try with a syntax error, `--retry-failed` never ran the id again](a-typing-error-stopped-retry-failed.md)
- [An id that was cancelled while `preparing` committed elsewhere without `--retry`](a-cancel-while-preparing-had-no-abort.md)
- [Four more ways for a cancel to have no abort](more-cancels-had-no-abort.md)
- [The guide's Airflow task undid a cancel](airflows-next-try-undid-a-cancel.md)
- [Two users who sent one id at once shared a run](two-users-shared-a-run.md)

### A vacuum, a restore or a cleanup deleted too much or too little

- [A `DROP` and a `VACUUM` deleted the files of registered tables](files-of-registered-tables-were-deleted.md)
- [A forced `VACUUM` silently kept the rows of a dropped clone](a-vacuum-silently-kept-a-clones-rows.md)
- [A `RESTORE` shortened the retention](a-restore-shortened-the-retention.md)
- [A `VACUUM` deleted raw input through a link](a-vacuum-deleted-through-a-link.md)
- [A `VACUUM` during the commit left the table unreadable, with exit 0](a-vacuum-broke-a-commit.md)
- [A `VACUUM` exited with 0 and left rows that it was to erase](a-vacuum-left-erased-rows.md)
- [A `VACUUM` misread the retention](a-retention-was-read-in-two-ways.md)
- [A cancel from another cluster hid what a `VACUUM` had deleted](a-cancel-elsewhere-hid-a-vacuums-deletion.md)
- [A cancelled `VACUUM` had deleted files](a-cancelled-vacuum-had-deleted-files.md)
- [A checkpoint and a `VACUUM` reached the folder that had taken their table's place](upkeep-went-by-the-path.md)
- [A checkpoint hid another program's vacuum](a-checkpoint-hid-anothers-vacuum.md)
- [A clock that was behind let a `VACUUM` delete the version that had just been replaced](a-slow-clock-shortened-retention.md)
- [A commit did not wait for another program's vacuum](a-commit-did-not-wait-for-anothers-vacuum.md)
- [A failed `RESTORE` kept rows from being erased](a-failed-restore-left-its-notice.md)
- [A fast clock deleted a neighbour's upload](a-fast-clock-deleted-a-neighbours-upload.md)
- [A forced `RESTORE` brought back a file that was being deleted](a-forced-restore-ignored-a-running-vacuum.md)
- [A killed VACUUM blocked backups for a week](a-killed-vacuum-blocked-backups.md)
- [A plain `VACUUM` failed another program's reader of the newest version](a-vacuum-failed-a-reader-of-the-newest-version.md)
- [A restarted RESTORE left a notice](a-restarted-restore-left-a-notice.md)
- [A slow clock cost a dropped table its seven days](a-slow-clock-shortened-seven-days.md)
- [A table of some 30,000 files could not be restored](a-restore-outgrew-its-plan.md)
- [A VACUUM emptied an inner table whose log was a link](a-vacuum-emptied-an-inner-table.md)
- [An `unknown` RESTORE holds up each VACUUM of its path](an-unknown-restore-holds-up-vacuums.md)
- [Checkpoints dropped tombstones early, and large ones were never written](checkpoints-dropped-tombstones.md)
- [Cleanup deleted every file that it could not prove to be needed](cleanup-deleted-needed-files.md)
- [Erased files came back after a power cut](erased-files-came-back-after-a-power-cut.md)
- [Erased rows stayed in the log's statistics](erased-rows-stayed-in-the-log.md)
- [Erased rows stayed in the sidecars of checkpoints](erased-rows-stayed-in-sidecars.md)
- [One refused deletion kept a dropped table for good](one-refusal-kept-a-dropped-table.md)
- [Our own `VACUUM` elsewhere broke a confirmed commit](a-vacuum-elsewhere-took-a-confirmed-file.md)
- [The half-written files of a killed run were never deleted](half-written-files-outlived-a-vacuum.md)
- [The history and `RESTORE` gave one version different times](a-version-had-several-times.md)
- [The same id did not finish a killed `VACUUM` whose verb came by `--set`](a-vacuum-in-a-parameter-was-not-finished.md)

### An export appeared in part, late or never

- [A cancelled table's file landed in an export](a-cancelled-tables-file-landed-in-an-export.md)
- [A failed COPY keeps its folder from another kind of format](a-failed-copy-keeps-its-folder-from-another-format.md)
- [A failed export's rows stayed in the bucket, and nothing said so](a-draft-that-stayed-was-not-logged.md)
- [A folder export gave 0 without its `_SUCCESS`](an-export-gave-0-without-its-success-file.md)
- [A killed export's draft made queries wait on a folder that another program had filled](a-dead-draft-closed-a-folder.md)
- [A large export never succeeded with `SlowDown` in its name](slowdown-in-the-name-of-an-export.md)
- [A partition was taken out of its unfinished export](a-partition-was-taken-out-of-its-export.md)
- [A query counted 900 of an exported folder's 1,000 rows](a-listing-saw-success-but-not-all-parts.md)
- [A query counted half of an exported folder on a disk](a-slow-listing-saw-half-an-export.md)
- [A query read some of the parts of an exported folder](a-query-read-half-of-an-exported-folder.md)
- [A second copy emptied a part on Azure](a-second-copy-emptied-a-part-on-azure.md)
- [An export gave 0, and its files never appeared](a-late-mark-swallowed-the-next-export.md)
- [An export never ended if its copy took over 30 s](a-slow-copy-never-ended.md)
- [An export over a file of mode 600 left one that anybody could read](an-export-widened-its-files-mode.md)
- [An export ran again if its id looked generated](a-chosen-id-was-taken-for-a-generated-one.md)
- [An export that had delivered its rows gave 1](a-collected-export-gave-1.md)
- [An export to an emptied folder failed after all its work](an-export-to-an-emptied-folder-failed-late.md)
- [An export trusted a copy that the store had not made](a-copy-was-trusted-by-its-status.md)
- [An export whose draft was lost exited with 0, and left yesterday's file](a-lost-draft-passed-off-the-old-file.md)
- [An export whose upload was ended is never published](an-ended-upload-leaves-an-export-unpublished.md)
- [An older export replaced a newer one that had exited with 0](an-older-export-came-back.md)
- [Another program's `_SUCCESS` vouched for an export](anothers-success-vouched-for-an-export.md)

### A backup, a copy or a missing mount passed for the original

- [What the testers of fixes left open](left-by-the-guards-of-text-and-volumes.md)
- [A `DELETE` on a copied warehouse emptied the original's table](a-copy-changed-the-originals-table.md)
- [A backup brought a marker back, and a cancelled job committed](a-backup-brought-a-marker-back.md)
- [A backup had a commit, and not its files](a-backup-missed-the-files-of-a-commit.md)
- [A backup had neither a job's stake nor its commit](a-backup-had-neither-stake-nor-commit.md)
- [A backup had part of a new table's files, and no log](a-backup-had-part-of-a-new-table.md)
- [A backup lacked a file that an export had replaced](a-backup-lacked-a-replaced-export.md)
- [A bucket's backup had a job, and not the one before it](a-buckets-backup-had-an-effect-without-its-cause.md)
- [A cancel denied the commit that a coordinator on a copy of `--state` had made](a-cancel-denied-the-commit-of-a-copy.md)
- [A cancel on a restored `--state` denied a commit, and deleted its files](a-cancel-denied-a-commit-that-the-state-had-forgotten.md)
- [A cluster began a second warehouse on a bare mount point](a-second-catalog-on-a-bare-mount-point.md)
- [A copy of a warehouse passed for the one that had marked a table](a-copy-of-a-warehouse-passed-for-the-original.md)
- [A failed id could not be retried on a table that had moved with its warehouse](a-venue-stayed-behind-a-moved-warehouse.md)
- [A folder's backup held only the link to its tables](a-backup-held-only-a-link.md)
- [A load that was sent again after a restore gave 0, and wrote nothing](a-success-was-repeated-from-memory.md)
- [A new warehouse answers for a moved one](a-new-warehouse-answers-for-a-moved-one.md)
- [A queued `INSERT` waited for ever for a registered table that had moved with its warehouse](an-insert-waited-for-a-moved-registered-table.md)
- [A queued job committed to the place that its warehouse was copied from](a-queued-job-wrote-to-the-old-warehouse.md)
- [A registered table was closed a week after a moved warehouse had dropped it](a-moved-warehouse-forgot-a-dropped-table.md)
- [A restored backup left the jobs of a surviving `--state` unknown](a-restore-left-live-jobs-unknown.md)
- [A resumed job erased rows that came after a restore](a-version-was-known-by-its-number-alone.md)
- [A run without a cluster began a second table on a bare mount point](a-run-without-a-cluster-forgot-its-volumes.md)
- [A successor could not tell a new table's folder from a bare mount point](a-bare-mount-point-passed-for-a-new-tables-folder.md)
- [A VACUUM without its mount gave 0](a-vacuum-without-its-mount-gave-0.md)
- [A worker without the output's mount wrote to its own disk, and failed the job](a-worker-wrote-the-table-to-its-own-disk.md)
- [An unmount just before a new table's commit gave a false end, then and later](an-unmount-at-the-intent-gave-a-false-end.md)
- [On an older `--state`, a job that had committed failed while its table was not mounted](an-absent-table-failed-a-committed-job.md)
- [Two things that a copied warehouse changes were in no guide](two-guides-left-out-what-a-copy-changes.md)

## The warehouse and its users

### The catalog held something else than was meant

- [A job committed from a `--catalog` that had been replaced](a-job-wrote-from-an-old-catalog.md)
- [A resumed `DESCRIBE` forgets `NOT NULL`](a-resumed-describe-forgets-not-null.md)
- [A sound catalog was called faulty for good](a-sound-catalog-was-called-faulty.md)
- [A table that could not be read closed its former name](a-broken-table-closed-its-former-name.md)
- [A table that was registered by a link kept the link's first target](a-registered-link-kept-its-first-target.md)
- [A view kept a function that had been replaced](a-view-kept-what-was-replaced.md)
- [A view replaced the table that it read](a-view-replaced-the-table-that-it-read.md)
- [A view replaces the table that it has come to read](a-view-replaces-the-table-that-it-came-to-read.md)
- [One export closed every table of a warehouse](an-export-closed-the-warehouse.md)
- [One user's views closed the catalog for good](views-closed-the-catalog.md)
- [Stored views were refused for their aliases](stored-views-lost-their-aliases.md)
- [Two views that were replaced at once made a circle](two-views-made-a-circle.md)

### A right was not checked, or checked for the wrong thing

- [A `REVOKE` that spelled its user in another case revoked nothing](a-revoke-in-another-case-revoked-nothing.md)
- [A `REVOKE` was confirmed without its fence](a-revoke-lost-its-fence.md)
- [A cluster without the `--warehouse` ignored its owners](another-cluster-ignored-owners.md)
- [A former admin's queued `DROP` committed](a-former-admins-drop-committed.md)
- [A grant stayed with a user whose name differs in case](a-grant-stayed-with-a-namesake.md)
- [A partitioned table broke another's registered files](a-partitioned-table-broke-registered-files.md)
- [A registered pattern closed others' Delta tables](a-registered-pattern-closed-others-delta-tables.md)
- [A registered table had no owner on another cluster](a-registered-table-had-no-owner-elsewhere.md)
- [A registration that nobody had checked took its place](an-unchecked-registration-took-its-place.md)
- [A registration took another's files](a-registration-took-anothers-files.md)
- [A right outlasted its end](a-right-outlasted-its-end.md)
- [A right went to a name that nobody had, and anybody could set off the pager](a-right-went-to-a-name-that-nobody-had.md)
- [A second mount led round the owner of registered files](a-second-mount-led-round-the-owner-of-files.md)
- [A stored `pg_temp` took other users' names](a-stored-pg-temp-took-others-names.md)
- [A struck user's open ingest went on](a-struck-users-ingest-went-on.md)
- [A table that was registered `USING DELTATABLE` had no owner](deltatable-had-no-owner.md)
- [A table's new partition breaks another's registered files](a-new-partition-broke-anothers-registered-files.md)
- [A token that was struck from the users file went on working](a-struck-token-went-on-working.md)
- [A user could abort another's statement from a second cluster](a-user-aborted-anothers-run.md)
- [Any user could replace the files of another's registered table](an-export-replaced-a-registered-file.md)
- [Any user could take the id of another's nightly job](a-user-took-anothers-future-id.md)
- [dbt left an open copy of a closed model's rows](dbt-left-an-open-copy-of-closed-rows.md)
- [Registering a pattern again opened it to older tables](registering-again-opened-a-pattern.md)
- [Rights were judged by a statement's verbs, and only as it began](rights-were-judged-only-at-the-start.md)
- [Three places of a closed table stayed open](three-places-of-a-closed-table-stayed-open.md)
- [Two registered patterns share a file](crossing-patterns-share-a-file.md)

### A secret, a path or a parameter escaped its guard

- [A `--state` that was made anew was open to other users](a-state-that-was-made-anew-was-open.md)
- [A forgotten `--tls-ca` sent a token in the clear](a-forgotten-flag-sent-a-token-in-the-clear.md)
- [A link out of the allowed prefixes revealed the name of a file beyond it](a-link-revealed-names.md)
- [A link that changed after its check led out of the allowed prefixes](a-link-that-changed-after-its-check.md)
- [A parameter could still end its quotes in text that is parsed twice](a-value-ended-the-quotes-of-a-condition.md)
- [A parameter's value could change the script round it](parameters-that-change-the-script.md)
- [A Python parameter could add any SQL](a-python-parameter-was-sql.md)
- [A script could read another cluster's `--state`](a-script-could-read-another-clusters-state.md)
- [A script could read or replace a server's secrets](a-script-read-the-users-file.md)
- [A secret could be read once its link was pointed at another name](a-secrets-new-target-could-be-read.md)
- [A secret given to SET was shown to other users](a-secret-given-to-set.md)
- [A secret under a name that we did not know was stored, and shown to other users](a-secret-under-another-name.md)
- [A table's name or its log led out of the allowed prefixes](ways-out-of-the-prefixes.md)
- [Beyond loopback, tokens went in the clear by default](tokens-went-in-the-clear.md)
- [Every user saw the others' scripts](every-user-saw-others-scripts.md)
- [One user's error could command another's terminal](an-error-commanded-a-terminal.md)
- [The machine's other users could use a cluster, and read its state](other-users-of-the-machine.md)
- [Two slips in its settings opened a cluster](slips-in-settings-opened-a-cluster.md)

## The cluster

### A task waited for the wrong thing, or slots were shared unfairly

- [A job failed for disks that another had just left](a-job-failed-for-disks-just-left.md)
- [Each rerun asked every source by itself](reruns-asked-every-source-alone.md)
- [Replacements idled behind one task](replacements-idled-behind-one-task.md)
- [A backfill's first night waited for the nights behind it](a-backfill-waited-for-its-own-planners.md)
- [A frozen pod kept a scaled fleet from starting](a-frozen-pod-stood-in-for-a-worker.md)
- [A task that took several slots was invisible to preemption](a-task-of-several-slots-was-not-seen.md)
- [A job failed for lack of memory although a large worker could run it](the-large-worker-had-no-turn.md)
- [A job of lower priority took every slot from a more urgent one](a-lower-priority-took-every-slot.md)
- [A job stood still for an excluded source](a-job-stood-still-for-an-excluded-source.md)
- [A job that waited for its table kept all others in the queue](a-job-that-waited-for-its-table-kept-its-place.md)
- [A job was refunded slot time that it had never paid](a-job-was-refunded-what-it-never-paid.md)
- [A new coordinator withdrew a rerun, and then started it anew](a-new-coordinator-withdrew-a-rerun.md)
- [A newcomer of low priority took every free slot](a-newcomer-of-low-priority-took-every-slot.md)
- [A small query that had lost its worker was passed over for ever](a-small-querys-rerun-starved.md)
- [A speculative attempt waited behind the readers that needed it](a-backup-waited-behind-its-own-readers.md)
- [A stopped task was called interrupted](a-stopped-task-was-called-interrupted.md)
- [A stuck worker's work waited for a free slot, which other jobs never left](a-stuck-workers-work-waited-for-a-free-slot.md)
- [A task that a small worker had handed back got no slot](a-handed-back-task-starved.md)
- [A task that small workers could finish went to a large one that could not](a-large-worker-was-sought-too-soon.md)
- [A test raced a task against the planner](a-test-raced-a-task-against-planning.md)
- [A trial scan that was passed over was redone](a-trial-that-was-passed-over-was-redone.md)
- [An estimate came after its job's end](an-estimate-came-after-the-end.md)
- [Small queries kept the last worker for themselves](small-queries-kept-the-last-worker.md)
- [The express lane piled readers on a worker](the-express-lane-piled-up-readers.md)
- [The scheduler's panics failed a job that had done nothing](a-panic-failed-a-bystander.md)
- [The waits for several sick workers added up](waits-for-sick-workers-added-up.md)

### A sick worker went unnoticed, or a sound one was blamed

- [A broken worker failed a long task that was getting on elsewhere](a-backup-failed-a-task-that-was-getting-on.md)
- [A cancelled task keeps its slot while the worker's disk hangs](a-cancelled-task-on-a-hung-disk.md)
- [A group of broken workers, or one broken worker and one passing error, failed a sound job](a-group-of-broken-workers-failed-a-job.md)
- [A late heartbeat cost an excluded worker its outputs](a-late-heartbeat-cost-a-worker-its-outputs.md)
- [A replacement with the same name cut a drain short](a-replacement-cut-a-drain-short.md)
- [A short pause cost a worker its address](a-pause-cost-a-worker-its-address.md)
- [A sound source was blamed for a reader that had already proved slow](a-slow-link-was-forgotten.md)
- [A task could be held up for ever by a worker that no rule called sick](a-task-was-held-up-for-ever.md)
- [A worker failed every task once its empty folder had been cleaned away](a-cleaner-broke-idle-workers.md)
- [A worker that waited for a route did not end on SIGTERM](a-worker-without-a-route-did-not-drain.md)
- [A worker whose disk hung was called slow, or readmitted, or not noticed](a-hung-disk-was-called-slow.md)
- [A worker's outputs were redone in a silence that was to be waited out](a-silence-that-was-waited-out-had-work-redone.md)
- [A worker's own pause was taken for a hang of `--overflow`](a-pause-lost-saved-outputs.md)
- [Counting a task's failures by distinct workers failed sound jobs, and kept doomed ones going](counting-workers-by-name-was-not-enough.md)
- [Most workers were excluded when all were short of CPU](overload-excluded-most-workers.md)
- [One broken worker got every retry, and failed a valid job](a-broken-worker-got-every-retry.md)
- [One useless worker kept a job waiting for ever while all other disks were full](one-useless-worker-kept-full-disks-waiting.md)
- [One worker without the input failed a job after a restart of the coordinator](one-refusal-after-a-restart.md)
- [One worker's settings failed a job](one-workers-settings-failed-a-job.md)
- [Sound readers were called partitioned, one after another, when several sources were cut off](sound-readers-were-blamed-for-a-cut-rack.md)
- [Sound workers were blamed for their peers' links](sound-workers-were-blamed-on-weak-evidence.md)
- [Tasks that only waited for a core counted as stalled](tasks-short-of-cpu-counted-as-stalled.md)
- [Two workers with one address evicted each other for ever](two-workers-evicted-each-other.md)
- [With most workers broken, the diagnoses went round in a circle](diagnoses-went-round-in-a-circle.md)

### A task's output was lost, damaged or counted twice

- [A disk that had room again evicted a scan that the job came back to](a-disk-with-room-evicted-a-scan.md)
- [A block of another output passed its checksum](a-block-of-another-output-passed.md)
- [A check vouched for a damaged save](a-check-vouched-for-a-damaged-save.md)
- [A client could print the rows of two runs of one query](rows-of-two-runs-were-mixed.md)
- [A doubt of the store never lapsed](a-doubt-of-the-store-never-lapsed.md)
- [A job with missing saves stands still beside a busy worker](a-rerun-cleared-the-store-of-a-confirmed-doubt.md)
- [A late report of a bad output dropped its sound replacement](a-late-report-dropped-a-sound-output.md)
- [A neighbour deleted the saved outputs of a live job](a-neighbour-deleted-saved-outputs.md)
- [A rerun's rows counted twice](a-reruns-rows-counted-twice.md)
- [An eviction ran ahead of the job log](an-eviction-ran-ahead-of-the-log.md)
- [Damaged rows in `--state` were given as a query's answer](stored-rows-without-a-checksum.md)
- [Each damaged output in the store cost its reader a round trip](each-damaged-output-cost-a-round-trip.md)
- [Each missing saved output was doubted by itself](each-missing-save-was-doubted-by-itself.md)
- [One reader condemned sound saved outputs](one-reader-condemned-saved-outputs.md)

### Nothing bounded the memory, disk, threads or connections

- [A large task never met the disk that was emptied for it (open)](a-large-task-never-met-an-emptied-disk.md)
- [Three forms of a hot key fail although they would fit (open)](wide-rows-of-a-hot-key-did-not-fit.md)
- [The saves of a wave starved the job log](saves-starved-the-job-log.md)
- [A `VACUUM` by name could not free a full warehouse](a-vacuum-by-name-could-not-free-a-full-disk.md)
- [A `VACUUM` of a full disk had no room to amend the log](a-vacuum-had-no-room-to-amend-the-log.md)
- [A condition on partitions could kill each coordinator in turn](conditions-killed-the-coordinator.md)
- [A coordinator's lack of threads was blamed on the script](a-lack-of-threads-was-blamed-on-the-script.md)
- [A crowd of planner processes could fill the coordinator's machine](planners-that-added-up.md)
- [A dump of INSERTs froze the coordinator](a-dump-of-inserts-froze-the-coordinator.md)
- [A file of a stream's log was read whole, however large](a-streams-log-was-read-whole.md)
- [A forged checkpoint or size in a Delta log could end the coordinator](forged-checkpoint-ended-the-coordinator.md)
- [A forged or huge commit in a Delta log could end each coordinator in turn](forged-commit-ended-the-coordinator.md)
- [A job failed once its planner had been killed four times](killed-planners-failed-a-job.md)
- [A job hung if one task wrote very many files](a-report-that-was-too-large-to-send.md)
- [A list of a few distinct values failed for the size of its key](a-short-list-did-not-fit.md)
- [A local run with too few descriptors waited for ever](a-local-run-without-descriptors.md)
- [A new process was measured as its parent](a-new-process-was-measured-as-its-parent.md)
- [A query's rows filled --state, and its tasks never ended](rows-that-filled-the-state.md)
- [A query's stored rows were never deleted](renamed-parts-were-never-deleted.md)
- [A result whose rows shared their values killed the coordinator, and pandas could not read it](shared-values-were-multiplied.md)
- [A VACUUM beside a deeply nested type killed each coordinator in turn](a-vacuum-beside-a-deep-type-killed-each-coordinator.md)
- [A VACUUM needed a free inode](a-vacuum-needs-a-free-inode.md)
- [A worker that was short of threads failed jobs, or lost a slot for good](a-worker-short-of-threads.md)
- [An `UPDATE` held all its wide values at once](an-update-held-all-its-wide-values.md)
- [An urgent task that no disk could hold failed other jobs](an-urgent-task-that-fitted-nowhere-failed-other-jobs.md)
- [Connections without a token stopped the coordinator](strangers-stopped-the-coordinator.md)
- [Each job that committed to a large table took its own gigabytes of the coordinator](logs-that-added-up.md)
- [Full disks kept a job waiting for ever, or failed the wrong one](full-disks-held-or-failed-the-wrong-job.md)
- [Many branches filled the disks](many-branches-filled-the-disks.md)
- [One job's log took the last inodes of `--state`](one-jobs-log-took-the-last-inodes.md)
- [One user's idle connections kept everybody out](one-users-connections-kept-everybody-out.md)
- [Readings of Delta logs took every thread, and the coordinator stood by for good](log-readings-took-every-thread.md)
- [Rows, requests and lists of files piled up in the coordinator](requests-that-added-up.md)
- [Scripts filled the coordinator with tasks and plans](work-that-the-coordinator-had-to-hold.md)
- [Small results filled `--state`, and no coordinator could come back](small-results-filled-the-state.md)
- [The coordinator ran out of ports against a store that was not on loopback](the-coordinator-ran-out-of-ports.md)
- [The file lists of queued jobs could fill a coordinator and all its successors](file-lists-that-added-up.md)
- [The files of a log added up in the coordinator](the-files-of-a-log-added-up.md)
- [The plans of many jobs filled the coordinator and its log](plans-that-added-up.md)
- [The top rows of each key did not fit a smaller worker](top-rows-in-chunks-too-large.md)
- [Under the guide's limit on threads, queries stayed `preparing`](a-refused-thread-hung-a-planner.md)

### A slow or failing store was taken for something else

- [A `COPY` failed at once while its output's folder was full](a-full-output-folder-failed-jobs.md)
- [A bucket's refusal to delete passed for an outage](a-refused-deletion-passed-for-an-outage.md)
- [A client could never fetch rows from a slow `--state`](a-slow-state-never-sent-its-rows.md)
- [A download from a slow store was begun again and again](a-slow-download-began-again.md)
- [A few seconds of a store's errors failed a job for good](the-coordinator-gave-up-on-an-outage.md)
- [A hung mount took a thread for each registered table, with each export](a-hung-mount-took-a-thread-for-each-table.md)
- [A job failed after 53 s of errors, where a minute is promised](errors-failed-a-job-within-a-minute.md)
- [A long record ended every term on a slow `--state`](a-long-record-ended-every-term.md)
- [A mount that hung kept a job `preparing`, and its client with it](a-hung-mount-kept-a-job-preparing.md)
- [A name's former tables were asked one by one](former-tables-were-asked-one-by-one.md)
- [A plan that took over 3 s to arrive never did](a-slow-plan-never-arrived.md)
- [A store's false answer was believed](false-answers-of-a-store-were-believed.md)
- [An outage took rows from `information_schema.columns`](an-outage-took-rows-from-a-listing.md)
- [An output mount that hung froze the whole coordinator](a-hung-mount-froze-the-coordinator.md)
- [One passing error of a folder failed a job](folder-errors-were-final.md)
- [The waits for several hung mounts added up](waits-for-hung-mounts-added-up.md)
- [Two `reweave jobs` during an outage held up that user's drivers](listings-held-up-drivers.md)

### The coordinator's state was lost, or outdated after a restart

- [Two fixes broke a takeover and the demo](two-fixes-broke-a-takeover-and-the-demo.md)
- [A coordinator acted on a `--state` that it could tell was old](a-coordinator-acted-on-an-old-state.md)
- [A coordinator deleted a user's files under `--state`](state-folder-lost-users-files.md)
- [A coordinator prints a panic as it exits](a-coordinator-panics-as-it-exits.md)
- [A coordinator that reached its store but no worker kept a sound standby waiting](a-coordinator-without-workers-kept-the-log.md)
- [A drain came back after `undrain`](a-drain-came-back.md)
- [A drain waited for an `unknown` job](a-drain-waited-for-an-unknown-job.md)
- [A job over inferred text did not outlast a takeover](inferred-text-did-not-outlast-a-takeover.md)
- [A lone coordinator forgot its drain](a-lone-coordinator-forgot-its-drain.md)
- [A long query's rows expired before the query did](rows-expired-before-their-query.md)
- [A new certificate locked the workers out](a-new-certificate-locked-workers-out.md)
- [A stage of an old plan failed its job](an-old-plans-stage-failed-its-job.md)
- [A takeover planned a sort anew](a-takeover-planned-a-sort-anew.md)
- [After the job log is lost, a failed query kept its rows](a-lost-log-keeps-a-failed-querys-rows.md)
- [An older `--state` ran a job that had been cancelled or had failed since](an-old-state-undid-a-cancel.md)
- [An upload is lost just after `--state` was put back](an-upload-is-lost-just-after-a-restored-state.md)
- [One late write made a restored job log forget its jobs](a-stray-entry-discarded-the-job-log.md)
- [One lost file of the job log undid a cancel, a result or a takeover](one-lost-file-of-the-job-log.md)
- [The claim after a stray entry was taken for the stray](a-claim-was-taken-for-the-stray.md)
- [The job log went to a bare mount point](the-log-went-to-a-bare-mount-point.md)
- [The list of jobs dropped the records that it could not read](the-list-of-jobs-dropped-unreadable-records.md)
- [The name of a new folder was not always synced](folders-whose-names-were-not-synced.md)
- [Two coordinators stayed active after `--state` was emptied](two-coordinators-after-an-emptied-state.md)

### An upgrade met what an older release had left

- [A new built-in function replaced a stored one](a-built-in-function-replaced-a-stored-one.md)
- [`--retry-failed` did not run what had failed before the upgrade](retry-failed-left-a-failure-of-the-last-release.md)
- [A `MERGE` that 31fb1c37 queued needed every grant](an-old-queued-merge-needed-every-grant.md)
- [A copy of the folder let an old verdict replace a newer export](copied-times-let-an-old-verdict-win.md)
- [A function `cube` that 31fb1c37 stored could not be called](an-old-function-named-cube-was-lost.md)
- [A job that was queued across the upgrade dropped a first row](a-queued-job-kept-an-unchecked-header.md)
- [A standby that had just taken over barred an upgrade](a-standbys-claim-barred-an-upgrade.md)
- [A table that 31fb1c37 registered `USING DELTATABLE` could not be written](an-old-deltatable-could-not-be-written.md)
- [A worker of an older build was refused without a reason](a-hello-that-cannot-be-read.md)
- [After an upgrade no coordinator would start, although all jobs had ended](an-upgrade-refused-an-idle-state.md)
- [After an upgrade, an id had two latest runs](an-id-had-two-latest-runs.md)
- [An earlier build opened a closed table for good](an-earlier-build-opened-a-closed-table.md)
- [An export of 31fb1c37 gave 0, and its file kept older rows](an-older-turn-overtook-an-export.md)
- [An unpublished export of 31fb1c37 replaced a newer one](an-old-verdict-replaced-a-newer-export.md)
- [Outputs that 31fb1c37 had saved read as empty](saved-outputs-of-another-layout.md)
- [The version did not change with all the code that workers run](the-version-missed-two-crates.md)
- [What a reader had registered in 31fb1c37 stopped others' exports](an-old-registration-stopped-others-exports.md)

## Clients

### The command or the shell mishandled input, output or a signal

- [`quit;` ran half a `DELETE`](quit-ran-half-a-delete.md)
- [`reweave sql FILE` ignored SIGTERM and Ctrl-C while it waited for standard input](the-shell-ignored-a-signal-while-it-read.md)
- [`reweave sql` went on to its next file after a signal](a-late-signal-was-forgotten.md)
- [A client hung if its pipe filled just before a message](a-pipe-filled-before-a-message.md)
- [A client ignored SIGTERM while its messages waited for a full pipe](a-full-pipe-held-a-client.md)
- [A client whose folder was deleted wrote in the coordinator's](a-deleted-folder-became-the-coordinators.md)
- [A long chain of operators ended the shell](the-shell-overflowed-its-stack.md)
- [A reader that paused stopped the whole client](a-paused-reader-stopped-the-client.md)
- [An unmarked paste ran on after an error](an-unmarked-paste-ran-on-after-an-error.md)
- [CSV and JSON output changed values](values-changed-in-print.md)
- [Ctrl-C started the job that it was to cancel](ctrl-c-started-its-job.md)
- [JSON output refused maps whose keys are not text](json-output-refused-maps.md)
- [The shell changed pasted text, and ran it on after an error](the-shell-changed-pasted-text.md)
- [The shell did not store a view that followed a COPY](the-shell-kept-a-view-to-itself.md)

### A driver and the server meant different things

- [A batch of two rows was refused, and no guide said so](a-batch-of-two-rows-was-refused-unsaid.md)
- [A bound UUID matched no ingested one](a-bound-uuid-matched-nothing.md)
- [A parameter in brackets lost digits in a cast](a-bracketed-parameter-lost-digits.md)
- [A cast of a parameter changed its other uses](a-cast-of-a-parameter-changed-its-other-uses.md)
- [A driver's rollback gives no error](a-rollback-gives-no-error.md)
- [A driver's script stored only its last view](a-drivers-script-stored-only-its-last-view.md)
- [A driver's view before a new table was not stored](a-view-before-a-new-table-was-not-stored.md)
- [A failed batch took back its request for read-only](a-failed-batch-took-back-read-only.md)
- [A Flight query ends when nobody waits for it](a-flight-query-needs-its-waiter.md)
- [A prepared statement outlived its table's columns](a-prepared-statement-outlived-its-columns.md)
- [A query of `pg_catalog` had other arithmetic](the-catalogs-queries-had-other-arithmetic.md)
- [A write followed a refused `BEGIN`](a-write-followed-a-refused-begin.md)
- [ADBC wrote after a refused `BEGIN` and a restart](adbc-wrote-after-a-begin-and-a-restart.md)
- [ADBC wrote after a commit that had timed out](adbc-wrote-after-a-timed-out-commit.md)
- [ADBC wrote while its program took itself to be in a transaction](adbc-wrote-when-it-took-itself-for-a-transaction.md)
- [ADBC took its headers late](adbc-took-its-headers-late.md)
- [ADBC dropped the word of its begin](adbc-dropped-the-word-of-its-begin.md)
- [An ADBC cursor appended its last values again](adbc-appended-the-last-values-again.md)
- [An ADBC cursor remembers the schema of its last ingest](adbc-remembers-the-last-schema.md)
- [An escape of JDBC had our function's meaning](an-escape-of-jdbc-had-our-meaning.md)
- [Bound values went to other places than were meant](parameters-went-to-other-places.md)
- [JDBC bound other values than it was given](jdbc-bound-other-values.md)
- [JDBC could not store a bound number](jdbc-could-not-store-a-bound-number.md)
- [JDBC does not cancel a write](jdbc-does-not-cancel-a-write.md)
- [JDBC got no plan of a CREATE TABLE](jdbc-got-no-plan-of-a-create-table.md)
- [JDBC ran each UPDATE, DELETE and MERGE twice](jdbc-ran-each-edit-twice.md)
- [JDBC read unsigned integers as negative](jdbc-read-unsigned-integers-as-negative.md)
- [JDBC shifted a time in a named zone](jdbc-shifted-a-time-in-a-named-zone.md)
- [JDBC shifts times by Java's zone](jdbc-shifts-times-by-javas-zone.md)
- [JDBC stores a date as a number](jdbc-stores-a-date-as-a-number.md)
- [JDBC took a number for a date](jdbc-took-a-number-for-a-date.md)
- [JDBC's schema was ignored](jdbcs-schema-was-ignored.md)
- [One heavy view failed everybody's listing of columns](a-heavy-view-failed-every-listing.md)
- [One user's EXPLAINs held up everybody's drivers](explains-that-held-up-drivers.md)
- [pandas' to_sql drops a table before it uploads](to-sql-drops-before-it-uploads.md)
- [Seven slips of a connection over PostgreSQL's protocol](slips-of-a-postgresql-connection.md)
- [The catalog's engine had other answers](the-catalogs-engine-had-other-answers.md)

### The Python package, or the upload of a data frame, lost something

- [A frame's column without values does not fit its table](a-frames-empty-column-does-not-fit.md)
- [A later batch of another type was garbled](a-later-batch-was-garbled.md)
- [A long parameter raised a bare `OSError` in Python](a-long-parameter-raised-an-oserror.md)
- [ADBC sends categorical periods as integers](adbc-sends-categorical-periods-as-integers.md)
- [An ingest lost an index of evenly spaced ids](an-ingest-lost-an-even-index.md)
- [An upload began after its Python had died](an-orphan-submitted-its-upload.md)
- [Each result of the Python package kept a descriptor](each-python-result-kept-a-descriptor.md)
- [Mixed Python objects were forced into one type](mixed-objects-were-forced-into-one-type.md)
- [Polars put off the package's Ctrl-C](polars-put-off-ctrl-c.md)
- [Polars' objects were stored as their addresses](polars-objects-were-stored-as-addresses.md)
- [Sixteen fixed bytes of text became a UUID](fixed-text-became-a-uuid.md)
- [The package stored the addresses of objects](the-package-stored-addresses-of-objects.md)
- [The Python package raised an error for a COPY that had committed](python-raised-after-a-commit.md)
- [The retry of an uploaded stream emptied its table](a-spent-stream-emptied-a-table.md)

### The dbt adapter built something else than the model says

- [`dbt debug` always crashed](dbt-debug-crashed.md)
- [`dbt run --empty` deleted a model's batches](dbt-empty-deleted-batches.md)
- [`dbt run --empty` emptied an incremental model with `full_refresh=true`](dbt-empty-emptied-a-refreshed-model.md)
- [A run with `--empty` failed on a renamed column of a refreshed model](dbt-empty-refused-a-renamed-column.md)
- [`dbt run --empty` ran half of a hook, and doubled its rows](dbt-empty-ran-half-a-hook.md)
- [A run with `--empty` left a stage filled](dbt-empty-left-a-stage-filled.md)
- [`dbt run --sample` replaced a model's rows by their sample](dbt-sample-replaced-rows.md)
- [A retry spared a half built sample, and succeeded](a-retry-spared-half-a-sample.md)
- [`sync_all_columns` rounded the stored rows](a-change-of-type-rounded-old-rows.md)
- [A batch's bounds had no zone](a-batchs-bounds-had-no-zone.md)
- [A batch's bounds were text](a-batchs-bounds-were-text.md)
- [A blank id stopped every merge](a-blank-id-stopped-every-merge.md)
- [A contract was checked only as its table was made](a-contract-was-checked-only-once.md)
- [A grant of `modify` was revoked in every run](modify-was-revoked-in-every-run.md)
- [A header without a semicolon swallowed its model](a-header-swallowed-its-model.md)
- [A model read its own table after its columns had changed](a-model-read-its-table-after-the-change.md)
- [A model wrote into the source that its hook declared](a-model-wrote-into-its-declared-source.md)
- [A model's bare NULL made text of a column of numbers](a-bare-null-made-text-of-numbers.md)
- [A model's text was taken for a parameter](dbt-took-text-for-a-parameter.md)
- [A pre-hook's DELETE stays when its model fails](a-pre-hooks-delete-outlasts-its-model.md)
- [A project's materialization deleted its rows, and then failed](a-materialization-deleted-and-failed.md)
- [A project's own `dispatch` hid the adapter's `deduplicate`](a-projects-dispatch-hid-deduplicate.md)
- [A project's own materialization ran only once](an-own-materialization-ran-only-once.md)
- [A seed came from the project's old folder](a-seed-came-from-the-old-folder.md)
- [A seed changed its types without a full refresh](a-seed-changed-its-types.md)
- [A seed's column was not widened](a-seeds-column-was-not-widened.md)
- [A snapshot cut times to their days](a-snapshot-cut-times-to-days.md)
- [A snapshot dropped a key that returned with its old time](a-snapshot-dropped-a-returning-key.md)
- [A struct could not gain a field under `sync_all_columns`](a-struct-could-not-gain-a-field.md)
- [A view was missing while dbt made a table of it](a-view-was-missing-as-it-became-a-table.md)
- [A write without rows let a materialization delete, and then fail](a-write-without-rows-lifted-the-guard.md)
- [dbt ignored the length of a varchar](dbt-ignored-the-length-of-a-varchar.md)
- [dbt's first build replaced a table that had been made meanwhile](a-first-build-replaced-a-table.md)
- [One day of text flattened a model's lists](a-day-of-text-flattened-lists.md)
- [Only the first batch had a pre-hook's declaration](only-the-first-batch-had-a-declaration.md)
- [Rows that dbt stored first hid a failed download](stored-rows-hid-a-failed-download.md)

### A dbt retry misjudged what an earlier try had done

- [A dbt retry repeated an `INSERT` whose text had changed](a-retry-repeated-an-insert-whose-text-had-changed.md)
- [A hook of a retry removed the rows of a finished model](a-retrys-hook-removed-finished-rows.md)
- [A retry called a dropped table built](a-retry-called-a-dropped-table-built.md)
- [A retry computed its rows from a half-changed table](a-retry-computed-rows-from-a-half-changed-table.md)
- [A retry doubled a hook's rows](a-retry-doubled-a-hooks-rows.md)
- [A retry knew only one spelling of its time](a-retry-knew-one-spelling-of-its-time.md)
- [A retry left dbt's cache with one table](a-retry-left-dbts-cache-with-one-table.md)
- [A retry left out most batches of a first build](a-retry-left-out-a-first-builds-batches.md)
- [A retry looked for staged rows by its own invocation](a-retry-looked-for-its-own-invocation.md)
- [A retry misjudged a strategy's last statement](a-retry-misjudged-a-strategys-last-statement.md)
- [A retry missed some changes to its stage](a-retry-missed-some-changes-to-its-stage.md)
- [A retry misses what Jinja computes](a-retry-misses-what-jinja-computes.md)
- [A retry of a full refresh dropped the batches that had succeeded](a-retry-refreshed-away-good-batches.md)
- [A retry on another cluster deleted the day's rows](a-retry-elsewhere-deleted-the-days-rows.md)
- [A retry pruned rows with an inherited stamp](a-retry-pruned-rows-with-an-inherited-stamp.md)
- [A retry read a stage that it had emptied](a-retry-read-an-emptied-stage.md)
- [A retry read another model's stage](a-retry-read-another-models-stage.md)
- [A retry read what `on-run-end` had cleared](a-retry-read-what-on-run-end-had-cleared.md)
- [A quote hid a cleared input from a retry's check](a-quote-hid-a-retrys-input.md)
- [A retry refused harmless hooks, and its advice doubled rows](a-retry-refused-harmless-hooks.md)
- [A retry repeated what it did not recognize](a-retry-repeated-what-it-did-not-recognize.md)
- [A retry took a source for its model](a-retry-took-a-source-for-its-model.md)
- [A retry went by a watermark that its strategy had moved](a-retry-went-by-a-moved-watermark.md)
- [A retry's post-hook read a stage that had changed](a-retrys-post-hook-read-a-changed-stage.md)
- [Another user's retry dropped the rows that had been staged](another-users-retry-dropped-a-stage.md)
