# A store's false answer was believed

**Showed.** An `<Error>` with status 200 ended a listing after 1,000 of 1,200 files. A resumed download that was answered with the whole object joined its start
on. Behind a gateway that drops `If-Match`, two versions of a file were mixed.

**Cause.** The library takes any XML for a last page, and checks no range when it resumes. We compared only the size.

**Fix.** The one HTTP client checks that a page is a listing and has a token if it is cut short, and that an answer has the range that was asked for. Otherwise
the request is repeated. A reader compares each answer's ETag with the pinned one.

The first version checked redirects too, and so took a wrong region for an outage.

**Cost.** A store that never honours ranges is retried before the job fails.

**Tests.** All of `tests/stores/test_false_answers.py`.

**Found by** independent testing of the readers, at 31fb1c37.
