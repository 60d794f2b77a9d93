# Twins multiply when a backlog of signals outlasts the timeout (open)

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** A workflow had 200,000 untaken signals, a checkpoint after each, and a timeout of 1 s. In 200 s on a busy machine it got 53 calls and finished one round in Python, and 43 calls and two rounds in TypeScript. No answer was wrong.

**Cause:** Each call reads the whole backlog, so calls time out and their runs pile up. When one makes the checkpoint, each of the others reads everything again and suspends. Each suspension ends the dispatcher's backoff, which adds several more runs to the same process.

**Tried in vain:** A run whose call had timed out stopped once a twin had ended its round. TypeScript then finished three rounds in 91 s, and Python in 207 s. Such a run also neither suspends nor ends, which the random workflows rightly refuse of a call that succeeds, and they allow it no failure. It was undone. A cure reads only as much of the backlog as the round takes.

**Fix and cost:** None.

**Test:** The case of this name, which is expected to fail. Its verdict depends on the machine's speed.
