# A forced cancel failed as not applied after the parent had refunded

**Found by:** a model testing shipments under faults.

**How it showed:** The engine stopped between the command's two appends. The parent was told and refunded, the child lived on, and the error said that
nothing had happened.

**Cause:** The second append's error was passed on as that of the whole call.

**Fix:** Once the parent has been told, every error has the outcome `unknown`, and says to repeat the cancel. Starts and cancels also keep the doubt
of any refusal after which they go on.

**Cost:** None.

**Test:** `Requests.AForcedCancellationThatFailsAfterTellingTheParentIsInDoubt` and `Requests.AStartKeepsTheDoubtOfItsAppendWhenItsReadFails` in
tests/dispatcher/requests_test.cc.
