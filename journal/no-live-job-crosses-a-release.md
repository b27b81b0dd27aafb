# No live job crosses a release

## The problem

The job log stored its records with postcard, which names no field. So a field could not be added to a job's request, its destination or its
prepared script without either a new format or a trick. By 0.1.0 there were five tricks: two files with frozen copies of format 9's types,
two decoders that took the end of the bytes for a default, a field that was written only in JSON, and a struct stored as a JSON string.
Seven variants of a record and two of a run's number were kept only for their positions. All this served one promise, that a job which was
live at an upgrade goes on, though the guide already said to drain first. And this release changes nearly all of those types.

## The encoding

| Option | Result |
|---|---|
| JSON for job records | No new library. But a prepared script is bytes, up to hundreds of megabytes, which JSON would spell as a list of numbers |
| MessagePack with names for everything | A stage has an entry for each task, and a task has several decisions. Names would be most of their bytes before compression |
| **MessagePack with names, and postcard inside it for stages and decisions** | Chosen. One library, and ten lines for the inner encoding |

The sizes were reasoned, and not measured. A prepared script stays postcard too, since its length is what rations long lists of files.
So does a destination on its way to a worker, which is why its `Write` is still wrapped as JSON: a catalog's edit holds free-form JSON.

## An older release's live jobs

| Option | Result |
|---|---|
| Fail each by name | It takes the job's destination to abort it in its table, and a failure without an abort could be wrong. That is the frozen decoder again. Postcard cannot skip a record that it does not understand, so not even the names can be read |
| Refuse to start, as for formats below 9 | Loud. But a log whose last job was archived a second ago looks just like one with live jobs, and a job whose outcome is unknown could never be drained |
| **Read only the headers, and forget the jobs** | Chosen. It is the case of a lost `--state`, for which each id's table already answers. The coordinator warns if the log's floor shows that jobs may have been live |

The price: a job that nobody waits for is gone after an upgrade without a drain, and a cancel that was never confirmed goes with it. A *newer*
format's log is still refused unless it is idle, since going back is seldom meant to drop work.

## A wrong guess

I expected each forgotten job to run at once when it was sent again. The stored scenes showed two exceptions, both from before 0.1.0. A table's
first job left no sign there that its files were uncommitted, so the folder is refused until they are deleted. And 31a55ce recorded a cancel in no
table, so an id whose `--state` was restored from before its cancel runs. It commits once, and says so.
