# A witness that was emptied during an election took its answer back

**Found by:** a model acting as a tester, by reading the election.

**How it showed:** The sequencers had lost more than witnesses keep, and the election rightly stopped. The witness that had objected was then wiped, and the election went on and gave numbers out again.

**Cause:** Its first answer made it count, and its second replaced the end that it had told.

**Fix:** The candidate keeps the newest end that each witness has told it.

**Test:** `LostChunks.AreNotJudgedByAWitnessThatIsEmptiedDuringTheElection`.
