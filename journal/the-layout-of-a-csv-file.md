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

## What no rule can tell

`Ann,Leeds` over `Bo,York` has the form of `name,city` over `Bo,York`, and a last line `Total,109` that of a row. Refusing those would refuse every sound file of that form.
[The guide](../docs/writing-jobs.md#the-layout-of-a-csv-file) lists them, each with what catches it.
