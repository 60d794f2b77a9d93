# A gateway's 408 lets the refund overtake the charge

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md). "A proxy may give a call up with any status" (docs/protocol/dispatcher.md).

**Harm.** A gateway that keeps its connections gives a slow call up with 408, and the run goes on in its charge. The workflow has been cancelled. The next run records the charge as cancelled and refunds. The bank books the refund, and then the charge: every time, in all three SDKs. It passes with 504.

**Cause.** `src/server/http/caller.cc:195` takes any 408 on a reused connection for the close of an idle one, however long the call has been open. It sends the call again at once, and doesn't set `has_lost_attempt_` as `on_broken` does. So the repeat says `overlap_ms: 0`, and the dispatcher never hears of the first attempt.

**Previous release.** Wrong too, at a4a6fed with Python. TypeScript wasn't run there.

**Fix.** The call that is sent again after a 408 tells of an overlap, as one after a broken connection does.

**Cost.** A cancel that meets such a call makes its pending step again (reasoned).

**Test.** The case of this name, which failed before the fix.
