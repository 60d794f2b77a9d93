# A call didn't say that an earlier one might still be running

**Found by:** a model testing workflows, as a charge that landed after its refund.

**How it showed:** The calling engine died during a step, and the workflow was cancelled. The next run recorded the step as cancelled and refunded,
and then the first run's charge landed.

**Cause:** Only the dispatcher knows whether an earlier call ended with an answer, and it told the run nothing.

**Fix:** Each call has `overlap_ms`: what is left of one timeout since the partition was taken over, or since a call of that workflow got no answer of
its own. That is a timeout, a broken connection, or a gateway's 502 or 504. A call that is sent again because its kept connection broke says a whole
timeout. To keep that rare, a kept connection that the function has closed is no longer used.

**Cost:** A field in each call, and one `poll` system call for each reuse of a connection (reasoned). A function that runs on for more than a further
timeout is still beyond what a call can say.

**Test:** The two tests about calls in tests/dispatcher/oversights_test.cc. `AnswerParser.OnlyTheHandlerCanSayThatAFailedRunIsOver` in
tests/dispatcher/call_headers_test.cc.
