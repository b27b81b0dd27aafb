# The layout of a CSV file

## The problem

At 31a55ce the first line was the header, and the delimiter a comma, unless an option said otherwise. Tests written from files as people save them showed
what that cost. A title that a spreadsheet had padded became the header, and the true header a row. `city;amount, EUR` over `Leeds;9,50` gave the city `Leeds;9`.
A file without a header lost its first row, with a note. A line of spaces failed the job, and blamed the delimiter.

## The options

| Option | Why not |
|---|---|
| More options and notes | The default stays wrong |
| Decide once for the table, from its sample | The sample has 16 files at most, and the one that somebody saved again is likely to be another |
| Judge each line as it comes | Tasks that read different pieces of a file could disagree |
| Take the likeliest reading, always | It is sometimes wrong without a word |
| Decide for each file from its first 64 KiB, and refuse what has two readings | Chosen. Only this one was built |

The decision is a function of those bytes and of the table, so the sample and every task reach the same one, and the plan holds nothing for each file. A task that
reads a later piece pays one more request for the start. A file that begins with the expected header is settled by that one line.

Only a line that is shown to be no row is passed over. `,,` below the header stays a row, since a row of NULLs is written so.

## What went wrong on the way

- Looking for repeated headers cost a tenth of the time of narrow files. Lines without quotes are now split in one copy.
- Any two numbers rise or fall, so "a series of numbers labels columns" took rows for headers. Two now count only as years, neighbours or doubles.
- A header of numbers under a title, as in `size,10,50`, passed for a row, and the title for the header. That now has two readings.
- Any line of another width above the header passed for a title. So of two joined files whose columns differed, the first was lost whole, where 31a55ce gave an error.
  Lines that may be a table, or a header with unnamed columns, now take `skip_rows`. The price is that a title of several `key,value` lines takes it too.
- A survey's row `Email,Phone,Post` was dropped as a repeated header. In a table of text, such a line now fails the job if other rows hold a column's name, or its case differs.

## Four forms that were first left as they were

| Form | Now | Passed over |
|---|---|---|
| A joined file's header with a renamed column | An error, if the line has a name in its place and only labels otherwise, and is unlike the first ten rows. In a table of text it takes half the names | Taking it for a header: the new column may mean something else. Any line with one name: `word,57` is a row of `word,n` |
| `Ann,` over `Bo,5` | An error. The line has no sign of a header, and a row with a gap is commoner than a column without a name | The same for the first field: every frame that pandas writes with its index starts so |
| `Leeds,2000,1950` | An error, unless a row would hardly have such years by chance | Refusing all years, which refuses the ordinary `city,2023,2024` |
| One column of `9,50` | An error if every line has cents or thousands, or one has a leading zero, or an option gives numbers a comma | Refusing any two columns of integers without a header, such as a graph's edges or `1,10` over `2,20` |

The rule on years had erred the other way too: one row with two amounts between 1900 and 2100 refused `city,2023,2024`. Only a row of neighbouring years does that now.
A first line of text is also doubted if one of its values comes again in its column, since a name seldom does.
Trying relatives of these found `Leeds;1.500`, which was read as 1.5 although semicolons suggest decimal commas. It is refused unless some value in its column can only be a fraction.

## No line is dropped on a guess

Four guesses still dropped lines at 31fb1c37: [a first line with one declared name](bugs/one-name-made-a-row-a-header.md),
[two kinds of title that may be rows of one column](bugs/rows-of-one-column-passed-for-a-title.md), and [a repeated header among text](bugs/a-row-like-the-header-was-dropped.md).
Each is now an error that names its option. Finer signs, such as digits in the supposed header, were passed over: `pending` over `940011` would still have lost its line.
A mark on every export, such as quotes round all names, was passed over too, since other writers quote a first row so.

The cost was measured by reading 1,050 files by their paths, before and after: the [997 public ones](text-that-looks-like-values.md), and 53 that came with other packages.

| Before | After | Files |
|---|---|---|
| Read | The same rows | 973 |
| Read | Refused, or other rows | 0 |
| Refused | Read, since their lines end in returns | 2 |
| Refused | Refused | 75 |

None of them had declared columns, so this says nothing of the first rule.

The 997 were read again after the later changes to line ends, hints, repeated headers and titles over bars. Of those, 940 give the rows that 31fb1c37 gives, 55 are refused by both, and the same 2 are newly read.

## What no rule can tell

`Ann,Leeds` over `Bo,York` has the form of `name,city` over `Bo,York`, and a last line `Total,109` that of a row. Refusing those would refuse every sound file of that form.
A reader sees only bytes, and each of these is, byte for byte, also an ordinary sound file: `Leeds,2000,2001` is the header of a table about Leeds, and `9,5` over `3,25` a list of edges.
So the line is drawn by which reading is the ordinary one. Where both are, the file is refused.
[The guide](../docs/reading-files.md#the-layout-of-a-csv-file) lists them, each with what catches it.

The argument was checked again. A word such as `Total` is a company too, and a last amount that is the sum of the others is in every file of two equal rows. Both together would catch one spelling of one
form, and only in a file that one task reads. `test_a_faulty_csv_file_with_the_bytes_of_a_sound_one_is_noticed` is expected to fail.

Under a header like `n, city`, 31a55ce stored ` Leeds` with its space, so an append now makes a second key. The table does not record which file a value came from, and a job
may have meant that space. So nothing can be trimmed or refused safely, and the old reading would part those keys from the ones that 31fb1c37 stored. An `UPDATE` with `ltrim` mends a table.
`test_a_key_that_an_old_release_stored_with_its_space_is_still_one_key` is expected to fail.
