# A restart copies a prefix

**Problem.** Testers found ten faults in restarts, among them a parcel that shipped on a refunded charge. The copy was an edited history that no run could have written, and its exceptions interacted.

**Rule.** The cut is the first outcome that the copy lacks, inner ones included. The copy is the history up to there, as if its run had died, with the signals from others and the standing successes of the steps that were under way. What can't be copied so is refused, even by force.

**What went.** A mode in which the copy only finished the undos. It kept undone steps, and nothing made the copy fail again, so mended code went on past a refund. The manual never offered it. A failed undo can still be tried again if nothing else was undone, since that is a prefix.

**Options that were rejected, by reasoning:**
- Copying a step's open claim. With `ms` it uses up `attempts=1`, and without it looks like a live twin's, so a cancel would call the step.
- Carrying a checkpoint's digests of signals into the copy. They include the workflow's ID, so none would match. Making such restarts work takes a field that names the ID of each digest, which both SDKs must read.
- Giving every unrecorded step its old key. An inner charge of a refunded step would then be dropped as a repeat.

**Histories of 0.4.0.** Its SDKs claimed no inner steps, so nothing shows whether a step in doubt has called one. Its restart is refused. To allow it, the SDKs would have to give the old key to any step that begins inside a resumed one.

**Where it departs from its first model.** The model moved the cut to every inner failure whose outer step ended later. That refuses safe restarts if the outer step succeeded and is kept, so the cut moves only if the function runs again. The model also copied a signal to itself from after the cut, which a forced copy would have taken twice.
