# A suspect that only waited held up all other suspects

**Found by:** A model, in a test of the SDKs that failed now and then.

**How it showed:** After two takeovers, a suspect's step waited at a gate. The function's other suspects weren't called until that call's timeout.

**Cause:** A group of suspects begins with one call, and grew only as its calls ended. Meanwhile it kept the function's one place for suspects from the other dispatchers.

**Fix:** After 5 s, a call with attempts to spare *lingers*: it no longer counts towards its group or that place. Its dispatcher says so with a bid for a second pool, and nobody makes a last attempt beside it. Earlier releases don't know that pool, so this needs cluster version 2.

A long and healthy step could now be killed by each suspect that joins it. So after a lingering call has crashed, its dispatcher lets none linger for an hour. A blocked process shows only as timeouts, so every fourth attempt of a workflow never lingers.

**Cost:** Beside a step that kills its process, a step of over 5 s may lose a spare attempt.

**What remains:** Last attempts still wait, [as they must](../dispatcher/one-deploy-runs-all-steps-in-single-file.md). So do the others during each fourth attempt, or once lingering calls have an eighth of the function's places.

**Test:** `WaitingSuspects.*`, and `test_and_so_it_does_if_another_dispatcher_takes_over_meanwhile`, which again opens one gate at a time.
