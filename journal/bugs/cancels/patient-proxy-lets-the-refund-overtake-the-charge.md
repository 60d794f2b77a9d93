# A proxy that repeated a slow call let the refund overtake the charge

**Found by.** A model testing the clients. It is the usual form of [a bug that is still open](repeating-proxy-lets-the-refund-overtake-the-charge.md), which has the promise, the cause and what was tried in vain.

**How it showed.** A proxy gave a call up after its own timeout and sent it again. The second run failed, and said that it had stopped. After a cancel, the refund came before the first run's charge.

**Fix.** The first run leaves one trace: the time that it took. A failed run now says how long it ran. If the call took a second more than that, the dispatcher treats it as a call that got no answer.

**Cost.** A failed call that waited a second for a cold start or in a queue looks the same. A cancel within the next timeout then has the pending step called and compensated, as after a gateway's 503. Reasoned.

**Test.** The case of this name, `Dispatched.ACallThatTookFarLongerThanItsFailedRunMayHaveHadAnother` and `test_a_failed_run_says_how_long_it_took`.
