# A gateway's 504 freed a dropped step's place

**Found by:** A model acting as tester, as what [the fix for a 504](gateways-504-frees-a-running-calls-place.md) left.

**How it shows:** After a 504, a workflow drops its running step, or is ended by force. A limit of two then has eight calls.

**Cause:** The call is closed once its run is over. Only the answer would have told when the dropped step's function ended, and the gateway has cut that off.

**Tried:** `Calls::close_finished_calls` kept such a call open, and `trace_lost_call` closed it only once the run was over and its history had no open claim. The case then passed, with `--force` too. But nothing closes a dropped step's claim, so the limit stalled. In a variant whose carrier answers after six seconds, both places stayed taken after the two calls had ended. The other six workflows had made no call when the run was stopped after 45 seconds, and only the timeout of five minutes would have freed the places. Dropping a slow step is ordinary use, so the change was not kept.

**Fix:** [The run records the end of a dropped step's function](../../answers-and-places.md#only-the-run-frees-a-place).

**Test:** `GivingUp.*`, and the case of this name.
