# A call that arrives after its timeout lets the refund overtake the charge

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md).

**Harm.** One instance of a function is paused, so a call waits in its socket past the timeout. The next call reaches another instance, whose charge is slow. The workflow is cancelled, and the first instance wakes up. Its run records the charge as cancelled and refunds. The bank books the refund, and then the charge: every time, in all three SDKs. It passes if the instance wakes up after the end. By reading, a call that waits in a gateway's queue, for a cold start or for a free worker does the same.

**Cause.** The call says `overlap_ms: 0`, which was true when it was sent. The run counts its timeout from when it *read* the call (`clients/python/src/metalog/workflow/_dispatch.py:26`, `clients/typescript/src/workflow/dispatch.ts:29`), so it takes itself to be alone, and records that in `twins/1`.

**Previous release.** Wrong too, at a4a6fed with Python. TypeScript wasn't run there.

**Fix.** A call carries `seen`, the record up to which the dispatcher had read. A run whose history has a cancel, or an answer about twins, past that record can't rule out a twin that began after its call. No clock is involved.

**Cost.** A call that is made just before a cancel, and reads it, calls its pending step and then compensates (reasoned).

**Test.** `test_a_call_that_is_older_than_a_twin_doesnt_rule_it_out`, and the case of this name.
