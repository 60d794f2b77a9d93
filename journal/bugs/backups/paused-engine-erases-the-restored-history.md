# A paused engine erased records of a restored cluster

**Found by:** a model following up suspected losses.

**How it showed:** An engine was frozen from before a backup until after its restore, with an HTTP erase up to 31 in its socket. It woke, went on, and
erased record 2 of the new history.

**Cause:** A node halted only if it had applied entries that the restore took back. This one had none, but its callers had seen them.

**Fix:** The incarnation that `metalog restore` begins has an even ID, and that of an election an odd one. A running node that meets a restore, in an
entry or a snapshot, halts before it acts on it, and its sockets go with it. That covers every kind of request.

Putting back copies of the folders leaves no such mark. There a frozen engine goes on, as after any restart of the sequencers, and only a caller's
mark protects it.

**Cost:** An engine or relay that ran through a restore must always be started again, as the manual already said. No format changes (reasoned).

**Tried in vain:** Refusing the requests that arrived before the engine learned of a new incarnation, on paper: the HTTP server's own client would
send them again.

**Test:** tests/backup/survivors_test.cc.
