# A dispatcher that returns lets the refund overtake the charge

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "If another run may still be making one, as after a timeout, a proxy's error or a takeover, the run calls it again with its key, so that a refund can't overtake its charge" (docs/workflows.md).

**Harm.** One of two engines is cut off for a few seconds under light load. The other takes its workflows over, whose charges are slow, and they are cancelled. The first engine returns and calls them. Those runs record the charges as cancelled and refund, and the bank books the charges afterwards: 4 to 7 of 12 workflows. It is a race, and showed in 4 of 15 rounds. With only the links to storage cut it showed in 2 of 4, and after a pause of the engine a call had too short an `overlap_ms` in 1 of 42. It passes if the engine returns after the end.

**Cause.** By reading: the returning dispatcher's pending beat lands before it reads the roster again. `Roster::on_page` in `src/server/workflows/roster/roster.cc` compares the active ones only after the last page, by when it has been dropped and added again. So it never learns that others had its partitions. They keep their old `ready_since`, from which `Calls::start` in `calls.cc` gives `overlap_ms: 0`.

**Previous release.** Wrong too, at a4a6fed with Python.

**Fix.** The roster knows since when it has followed the beats without a break and without a change of the active dispatchers. It looks after each record, since a later beat may undo a change that others have acted on. Calls tell of an overlap for one timeout from then.

**Cost.** For one timeout after any change of dispatchers, or 2 s without the log, a cancel calls a pending step again with its key (reasoned).

**Test.** `Dispatched.ACallAfterAnAbsenceSaysThatOthersMayStillRun`, and the case of this name. That case is a race, so one pass shows little.
