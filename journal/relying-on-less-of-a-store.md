# Relying on less of a store

Until 31a55ce every test of a bucket ran against our own S3 server, which does just what we expect. The first runs against
SeaweedFS, MinIO, Azurite and imitations of the clouds' documented answers found one loss, one wrong answer, one leak and
several refusals that passed for outages.

## A listing that needs no trust in `start-after`

**The problem.** On SeaweedFS 4.18, a query read 6,300 files of 12,600 and exited with 0. After a page of `in/1/...`, the
[parallel listing](spreading-a-scan.md#the-listing) kept the keys up to `in/2` and gave those after it to another request. Given a
folder's bare name as `start-after`, that server skips the folder. Nobody listed `in/2/`.

| Option | Relies on | Verdict |
|---|---|---|
| Page after page | Nothing | 43.9 s for 400,000 files at 100 ms a request, which is 7% of a night of ten minutes |
| Cut at a name that is no folder's, such as `in/1~` | Every other use of `start-after`, and the order of bytes | It mends this server, and waits for the next |
| List each subfolder by itself | Delimiters | It does not help a flat table |
| **Stop only on meeting another listing** | A listing has no holes after its first key | Chosen |

A listing now goes on until it is given a file that another has been given. Whoever got that file first goes on from it, so by
induction from the first listing every file is reached. Where the others start, and in which order the server sorts, no longer
matter to the answer. The starts end in `~` all the same, so that they are seldom wasted.

Two things would have broken that argument, and were caught on paper. The client drops the slash of a folder's marker, so `a/`
and an object `a` look alike although they are far apart: only files with bytes count as a meeting. And a server may repeat a key
across two pages: a listing does not meet itself. Directory buckets still need the old check that a page is sorted, since there
the library imitates `start-after` by filtering, which does leave holes.

The old program loses files in two of the four layouts that the tests put on SeaweedFS. Five random trees of up to 5,589 files,
with names from `ab12-.~ é`, were all read whole by the new one.

It costs nothing that `benchmarks/run listing` shows, on 32 cores under a load of about 50:

| | Seconds | Requests |
|---|---|---|
| 31a55ce | 6.8, 6.7, 6.0 | 671, 691, 666 |
| Stopping on a meeting | 5.7, 6.4, 6.1 | 675, 666, 663 |

## What is an outage

Anything that was not recognized as a refusal was waited out. That list had been patched twice, and lacked a redirect, Azure's
refusal of a deletion inside an answer of 202, S3's with any code but `AccessDenied`, 501, a bad certificate and a bad setting. It
is now the other way round wherever the store has answered: only 5xx, 408, 429 and five named codes pass.

- **Regions** are followed, since no setting could let one job use two. Wrapping each method of the store would have taken a second
  copy of `confined.rs`, and asking each bucket for its region first would cost every slot a request for each of 320 buckets. So
  the request that S3 turns away is signed again, below the library, which costs a bucket in the usual region nothing.
- **Object Lock** is named and not followed. Sending a checksum always would be free, since the body is hashed for its signature
  anyway, but not every S3 server takes that header, and we cannot try them all.

## The SAS token

The library hides the URLs of all its requests to Azure but the batch that deletes. Cutting the token out in `describe` would have
left every place that logs an error as it is. So the error is rebuilt where it leaves the store. A relative turned up on the way:
only the bodies of 4xx answers were cut to their code, and a proxy's 502 page quotes the URL too.

## Names that mean something else

- `a//b.csv` read `a/b.csv`, as `a/./b.csv` and `c/../a/b.csv` did. In a bucket those are four keys. The library cannot spell three of
  them, so they are refused. `--state` and the prefixes are still tidied, so that a stored state stays where it was.
- An Iceberg table's `data/` gave deleted and doubled rows. Hudi's folders would too. Both are refused, at the cost of one more
  listing for each folder above a Parquet location, made beside the others.
