# Twins multiply when a backlog of signals outlasts the timeout

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** A workflow had 200,000 untaken signals, a checkpoint after each, and a timeout of 1 s. In 200 s on a busy machine it got 53 calls and finished one round in Python, and 43 calls and two rounds in TypeScript. No answer was wrong.

**Cause:** Each call reads the whole backlog, so calls time out and their runs pile up. When one makes the checkpoint, each of the others reads everything again and suspends. Each suspension ends the dispatcher's backoff, which adds several more runs to the same process.

**Tried in vain:** A run whose call had timed out stopped once a twin had ended its round. TypeScript then finished three rounds in 91 s, and Python in 207 s. Such a run also neither suspends nor ends, which the random workflows rightly refuse of a call that succeeds, and they allow it no failure. It was undone.

**Fix:** A handler answers 502 at once while an earlier call for that workflow has timed out and is still reading. So the backoff grows, and the one run gets the process to itself. Its suspension then brings the next call.
A call within its timeout refuses nobody, so ordinary twins run as before.

**Cost:** Each round still reads the whole backlog. With 200,000 signals on a busy machine, the three rounds took 24 s, 26 s and 14 s in blocking Python, asyncio and TypeScript (measured once). In a run on a busier one, two of those missed the case's 30 s.
A read that hangs keeps that workflow from that process until the client's timeout. Reading only what a round takes would be faster, and changes the checkpoint's bookkeeping.

**Test:** `test_a_call_adds_no_run_to_one_that_has_timed_out_and_still_reads` in `tests/sdk/test_handlers.py`, and its twin for Node. The case of this name depends on the machine's speed.
