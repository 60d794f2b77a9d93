# A late releasing append ended a later hold

**Found by.** a model testing trims, holds and late calls.

**How it showed.** An SDK's append with `release` was held up on the way, and its call failed. Another append then held the tag. The late one ended that hold, and the next trim took its record.

**Cause.** The append carried only the trim point. The engine dated its release by its arrival, with 20 ms of slack, and the promise and a story had been narrowed to fit.

**Fix.** Without `if_last`, the clients first read the tail, and send it in the new request `ReleasingAppend`. If the tag was held after that, the append does nothing, and gets `conflict` with the hold's number. A client whose caller still waits goes on with that number, so callers see no new error, and an attempt whose call has ended does no harm. Over HTTP such an append needs `upto`. The slack is gone, and the story has its 10 ms again.

**Cost.** One more round trip for such an append (reasoned). Workflows give `if_last` unless they have just met a conflict. Older SDKs are still dated by arrival, and without the slack a release that follows its hold at once is often sent twice. HTTP callers must add `upto`.

**Tried in vain.** Writing the record and skipping the release was dropped on paper. Its caller would be told of a release that never happened, and an ended workflow would stay held.

**Test.** `test_a_releasing_append_whose_call_has_failed_ends_no_later_hold` in `tests/sdk/test_late_calls.py`.
