# A drain never ended under load if the other replicas were slower

**Found by:** a model acting as tester, on real processes.

**How it showed:** `member replace` of a quick node by a slower one waited for as long as the appends went on.

**Cause:** A removal needs a quorum of the other replicas that hold all ordered entries at one instant. The quick replicas made every cut, so that instant never came.

**Fix:** When only this keeps a replica, the next cuts leave it out, and also wait for the primary, which must begin the next epoch. That lapses within half a second unless the mover renews it. Fewer reports can only delay a cut, so safety is untouched. Appends meanwhile take as long as they will after the removal.

**Test:** `Replacing.EndsUnderLoadThoughTheReplicasThatStayAreSlower`. `Rule12Removal.WaitsForFPlusOneOtherCopiesOfEverythingOrdered` demanded the endless wait. It now demands what its name says: the epoch ends at a length that f+1 other replicas hold.
