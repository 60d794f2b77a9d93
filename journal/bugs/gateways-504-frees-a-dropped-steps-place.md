# Open: a gateway's 504 frees a dropped step's place

**Found by:** A model acting as tester, as what [the fix for a 504](gateways-504-frees-a-running-calls-place.md) left.

**How it shows:** After a 504, a workflow drops its running step, or is ended by force. A limit of two then has eight calls.

**Cause:** The call is closed once its run is over. Only the answer would have told when the dropped step's function ended, and the gateway has cut that off.

**Tried:** `Calls::close_finished_calls` kept such a call open, and `trace_lost_call` closed it only once the run was over and its history had no open claim. The case then passed, with `--force` too. But nothing closes a dropped step's claim, so the limit stalled. In a variant whose carrier answers after six seconds, both places stayed taken after the two calls had ended. The other six workflows had made no call when the run was stopped after 45 seconds, and only the timeout of five minutes would have freed the places. Dropping a slow step is ordinary use, so the change was not kept.

**Left to try:** Have the SDKs record the end of a dropped step's function, even after its workflow has ended, and keep the call open until then. That changes what a history holds, and earlier SDKs would still stall the limit.

**Test:** The case of this name, which is expected to fail.
