# A late HTTP erase, release or cancel took what came after it

**Found by.** a model testing trims, holds and late calls.

**How it showed.** The three were sent without `upto`, were held up on the way, and timed out. When they arrived, they erased a record, ended a hold and cancelled a workflow that had all been acknowledged after they failed.

**Cause.** Such a call was dated by its arrival. The same bytes may be a new call or an old attempt, so [no engine can tell](delayed-http-append-makes-second-record.md).

**Fix.** They are refused with 400, which gives the tail and says what to send. A 503 would be repeated unchanged. A release with `before` is refused too: late, it gave up older records that a later hold had just claimed. A trim stays as it was. It deletes what it names, and a late `forget` touches only tags whose records are all below that number.

**Cost.** A program that didn't follow the manual's advice to send `upto` breaks, and needs one more request. Commands that change members are still dated by their arrival.

**Tried in vain.** Dating `release?before=N` by N itself. The held file doesn't know where a hold began, so the call would have worked until the first trim, and been refused from then on.

**Test.** `test_what_could_touch_something_later_is_refused_without_a_date` in `tests/http/test_late_requests.py`.
