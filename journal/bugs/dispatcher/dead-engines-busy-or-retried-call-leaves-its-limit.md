# A dead engine's busy, retried or dropped call left its limit

**Found by:** A model acting as tester.

**How it showed:** The only engine was killed, and each of three limits of one then had two calls at once.

**Causes and fixes:** The search for a lost dispatcher's calls missed three kinds.

| the workflow | why it was missed | fix |
| --- | --- | --- |
| had got 70 signals | Only its newest records were read. | The search reads back to a suspension that is older than the timeout, for up to 32 pages. |
| had failed in eight runs | Calls under the eighth claim leave no record. | That claim counts as a call that has just begun. |
| had dropped its step | Its last suspension named no limit. | The workflows that were active within a timeout are searched too. |

**Cost:** The last two can't be told from calls that are over. So after a crash they may keep places idle for one timeout. The search also reads the lately active workflows under the limits' prefixes, while those limits are shut.

**What remains:** A workflow that was ended by force is in no table, so its running call isn't found. An attempt had the dispatcher list such a call in the log as soon as the workflow had ended. The place then outlasted a crash. But nothing records that call's end, so a later clean stop of another engine held the limit up for 276 s, though the call was long over. It was taken out.

**Test:** The tests `HungCall.IsFound...`, and the case of this name. `HungCall.IsFoundThoughItsWorkflowWasEndedByForce` is expected to fail.
