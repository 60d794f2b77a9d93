# A take over HTTP said `not_applied` after it had leased jobs

**Found by:** A model acting as a tester.

**How it showed:** Slow readers filled the room for answers. A take of ten jobs got 429 and `not_applied`, and nobody ever got those jobs.

**Cause:** `Connection::respond` replaced any large answer by a refusal, from the time when only reads had large answers. An evicted take or acquire was told the same.

**Fix:** The answer to a call that may have had an effect has a second budget, which reads can't fill. If that is full too, or a waiting call is evicted, the outcome is `unknown`. A failure keeps its own code and outcome. `in_place_of` makes every such replacement.

**Cost:** Answers on their way may take half as much memory again.

**Test:** `tests/http/test_large_answers.py`, and `Answers.AFailureWithoutRoomKeepsItsCodeAndOutcome`.
