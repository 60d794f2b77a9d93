# A slow answer got a new append refused for good (a regression of 6384439)

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: "A new call after the trim is a new append." The exceptions are a trim that *hasn't been acknowledged*, and an engine and primary that both heard of it late. Neither applies here.

**Harm.** An append with a freed ID, begun after `trim` has returned, fails with `trimmed`, `retry=false`, "appended before". A caller that believes this drops a new record. A second call works.

**How often.** Every run, if the call begins right after the trim and each answer is read over 150 ms after it left. In general, if the trim's age at the call's beginning is less than that delay. Two triggers:
- `busy-event-loop-refuses-a-new-append.py`: TypeScript, with other tasks of 200 ms each in its event loop. No fault at all. It makes six rounds, since an answer may slip in between two tasks.
- `slow-answers-refuse-a-new-append.py`: Python, with 0.3 s on the way back.

**Cause.** A trim counts as older than the call only if `time read - age <= began` (`clients/python/src/metalog/_dates.py:38,48`, `clients/typescript/src/dates.ts:29,45`, `src/client/dates.h:25`). The answer's delay is all charged against the trim, and only the 150 ms of the late acknowledgement cover that. The refusal's fresh ages have the same delay, so `_on_trim` (`_session.py:334`) gives up.

**Previous release.** a4a6fed passes both scripts.

**Fix.** No client can tell the two apart at every delay (see below), but it can know when it can't. Undoing 6384439 would bring back a second record.

- The attempt's round trip bounds the delay of the ages. A refusal is final only if, even with that delay, no higher trim can have been acknowledged before the call. Otherwise the client sends the same attempt again for a quicker sample, and ends with `unavailable`.
- A trim is acknowledged after 500 ms, not 150, so one answer that is read within that time settles it. Clients count on 400, which leaves a margin for an engine that heard of the trim later.
- Sending again could outlast the shard's memory of the ID. The answer is then "too old", after which a client begins again, and would make a second record. So a call that has met its ID never begins again.

**Cost.** Each trim returns 350 ms later. Where every round trip takes over 400 ms, a true repeat that began just before the trim takes its whole timeout, and gets `unavailable` instead of `trimmed`. Both reasoned. A trim whose own timeout is under 500 ms is acknowledged at that timeout, and covers less delay.

**Tried in vain**, on paper.

- No rule in a new client can tell. A new call whose answers take 0.3 s, and a repeat that began 0.3 s earlier and whose requests take 0.3 s, see the same messages at the same times. Further samples don't differ either.
- Only acknowledging a trim later moves the limit, and leaves the false refusal beyond it.
- Keeping the best earlier sample of the engine's clock would help a client that has had a quiet moment. But if that clock then stood still, as on a suspended host, a repeat would make a second record.

**Test.** Both cases, and in `tests/sdk/test_dates.py`, with all three clients, `test_so_is_one_whose_first_refusal_was_too_slow_to_tell` and `test_nor_does_one_that_is_sent_again_until_the_shard_has_dropped_its_id`.
