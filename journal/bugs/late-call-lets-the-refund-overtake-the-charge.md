# A call that arrives after its timeout lets the refund overtake the charge (open)

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md).

**Harm.** One instance of a function is paused, so a call waits in its socket past the timeout. The next call reaches another instance, whose charge is slow. The workflow is cancelled, and the first instance wakes up. Its run records the charge as cancelled and refunds. The bank books the refund, and then the charge: every time, in all three SDKs. It passes if the instance wakes up after the end. By reading, a call that waits in a gateway's queue, for a cold start or for a free worker does the same.

**Cause.** The call says `overlap_ms: 0`, which was true when it was sent. The run counts its timeout from when it *read* the call (`clients/python/src/metalog/workflow/_dispatch.py:26`, `clients/typescript/src/workflow/dispatch.ts:29`), so it takes itself to be alone, and records that in `twins/1`.

**Previous release.** Wrong too, at a4a6fed with Python. TypeScript wasn't run there.

**Fix.** None has been tried yet, so there is no cost. The history shows how late the call is: a run isn't alone if its newest record's time, such as the cancel's, is past the call's `time` plus `timeout_ms`. A call that a proxy gave up sooner and still delivered needs more, such as a `workflow/failure/` note that is younger than the call, or a call's own record of the last note that the dispatcher had seen.

**Test.** The case of this name, which is expected to fail.
