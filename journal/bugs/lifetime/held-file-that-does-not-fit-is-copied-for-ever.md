# A held file that didn't fit was copied again and again, and a damaged one needed room for two

**Found by.** a model auditing the project's notes, by reading.

**How it showed.** In the simulator: a replica with no room for its peers' held file began the copy again at once each time. And a damaged file on a tight disk was never mended.

**Cause.** A failed copy had no pause. Only a rewrite, which takes room for a second file, counted as a cure for damage.

**Fix.** A copy that can't be written says why, and rests for up to 8 s. A damaged file with no room is shifted past its old end, as for a purge. A record that every replica has lost still can't be mended.

**Cost.** None.

**Test.** `HeldRepair.AReplicaWithNoRoomForTheHeldFileRestsBetweenAttempts` and `HeldRepair.NeedsNoRoomForASecondFile`.
