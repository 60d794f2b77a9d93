# A new HTTP append just after a trim was refused for good

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** After a trim was acknowledged, a new call with a trimmed ID at another engine got a final 410: 20 times of 20 with no fault, and 3 of 3 at a paused engine.

**Cause.** It was dated by what its engine knew when the socket was last seen empty, which was before the trim.

**Fix.** With [`since`](../clients/delayed-http-append-makes-second-record.md), the answer is exact. Without it, a trim's [late acknowledgement](client-repeats-after-trimmed.md) gives working engines time to hear of it. A paused engine can't tell a new call from a repeat. It makes no record, and its 410 now has `retry` and says to send it again only if it is new. That is true: the same undated request would succeed. It isn't a 503, which proxies repeat by themselves.

**Cost.** A caller without `since` that repeats whatever has `retry` can make a second record, as it already could by any retry after the trim.

**Test.** `test_a_new_call_after_a_trim_is_never_refused_for_good` in `tests/http/test_late_requests.py`.
