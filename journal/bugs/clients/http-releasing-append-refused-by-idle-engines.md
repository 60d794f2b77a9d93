# Idle engines refused a releasing append over HTTP

**Found by.** a model following the manual as a new user.

**How it showed.** 5 s after a tag's last change, an append with `release=true` got 503 from each of three engines in turn.

**Cause.** It was dated by when its socket was last seen empty, which on an idle engine was its previous request.

**Fix.** It is no longer dated by its arrival, which was [unsafe too](../lifetime/late-releasing-append-ends-later-hold.md). It needs `upto` or `if_last`, and with either it succeeds at any engine.

**Cost.** See there.

**Test.** `test_a_release_reaches_the_hold_that_its_engine_has_just_acknowledged` in `tests/http/test_late_requests.py`.
