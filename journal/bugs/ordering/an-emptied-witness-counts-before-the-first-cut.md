# An emptied witness counted if the sequencers had lost the first cut

**Found by:** the simulator's seed 7045075, one of 65,000.

**How it showed:** Every sequencer lost its newest entries, and with them the cluster's first cut. One of that cut's two witnesses was wiped and the other was cut off. The election went on, and number 1 was given out twice.

**Cause:** An election trusted blank witnesses if the candidate's log had no cut since the first panel, since a new or restored cluster has only blank ones. But that log is the very thing in doubt. The model had no such exception, so it held.

**Fix:** The exception is gone. If all sequencers of a new cluster restart before f+1 of a set were ever registered, the election now hears that whole set, as it does after more than f wipes.

**Test:** `LostChunksAfterRecords.AreNotJudgedByAnEmptiedWitness`, and `witnesses.pml` fails with the exception (`WITHOUT_BLANKS_AT_FIRST`).
