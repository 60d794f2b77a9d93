# A rebuilt replica took a held file that was older than its markers

**Found by.** The simulator, with seed 344 at f783c704.

**How it showed.** After all faults had ended, an erasure waited for one storage node for ever, because a forward pass there neither ended nor was abandoned.
A story then showed a worse effect: such a replica answered `trimmed` for a held tag's records.

**Cause.** A replica that starts again from a peer's base copies that peer's markers and then its held file. The peer restarted between the two, and went back to a checkpoint from before its last pass.
So the file lacked the held records of a stretch that the replica's log lacked too. The pass kept trying to read those through markers, which have no place in the log.
Release 0.4.0 has the same gap. A backup already checked for it.

**Fix.** `MarkerCopy` ignores a held file whose copied forward point is below that of any page of markers. The copy goes on if the peer repeats its pass within about a second, and otherwise begins again.
The fix doesn't mend a replica that was already rebuilt in this way.

**Test.** `HeldRepairInAGrace.TakesNoHeldFileThatIsOlderThanItsMarkers`, and the seed.
