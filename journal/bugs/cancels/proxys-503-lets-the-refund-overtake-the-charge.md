# A proxy's 503 let the refund overtake the charge

**Found by:** A model testing the SDKs on real processes.

**How it showed:** A proxy gave a call up with 503 while its run was in a slow charge. After a cancel, the next run recorded the charge as cancelled and refunded. The bank booked the refund, and then the charge.

**Cause:** The dispatcher took every failure but 502 and 504 for the handler's own word that its run was over. Nothing marked an answer as the handler's.

**Fix:** The rule is reversed. Any failed call may still run, unless its answer has `Metalog-Workflow: stopped`, which only a handler with no step under way writes. So may one that is answered with success while the log shows no suspension, as by a gateway that answers at once.

**Cost:** Behind a proxy that drops the header, or with an older SDK, a cancel calls a failing step again for up to two timeouts before it stops it. Reasoned. A proxy that itself repeats a call, and passes only the second answer on, still hides the first run.

**Test:** The case of this name. `AnswerParser.OnlyTheHandlerCanSayThatAFailedRunIsOver`, `Dispatched.ACallThatWasAnsweredWithSuccessAndNoSuspensionMayStillRun`, and the headers in `tests/sdk/test_dispatched.py`.
