# A late HTTP append made a second record

**Found by.** a model testing trims, holds and late calls.

**How it showed.** An attempt was held up on its way. Its retry was acknowledged as record 2, the log was trimmed, and the first attempt then made record 3.

**Cause.** An HTTP append had no way to carry a date, so it got the trim point at its arrival.

For an append without a date, no fix exists. In one run, an attempt is delayed past its acknowledged retry and a trim of that record. In another, the same bytes are a new call after that trim. The engine has the same state and the same input in both. The promises forbid a record in the first, and demand one in the second. Remembering every ID for ever would decide it, but then a trim would free no ID, and the index would grow without bound.

**Fix.** `/v1/tail` gives the trim point in the header `Metalog-Since`, and appends, starts, signals and cancels take it as `since`. The manual's first example does so. Without `since`, the bug remains.

**Cost.** A request for the tail now and then.

**Tried in vain.** Dating by `mark` was dropped on paper. Callers keep marks for days, and a date that old gets new appends refused.

**Test.** `test_an_attempt_with_since_makes_no_second_record_however_late_it_arrives` in `tests/http/test_late_requests.py`.

**Second reading.** A model that wrote none of this tried to refute the proof, on paper. It stands only if one undated request must itself make the record. An engine could refuse such a request, as it does an undated erase. Or it could apply nothing, and redirect to the same call with `since`: a caller that has given an attempt up never follows that. Neither needs a clock, but the first breaks every HTTP writer, and the second those that follow no redirect, such as plain `curl`. Even then, an undated retry that is first sent after the trim is a new call. So no fix keeps today's callers working, and for them the bug is open.
