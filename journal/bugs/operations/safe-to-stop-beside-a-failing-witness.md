# A node was safe to stop beside a failing witness

**Found by:** A model acting as tester, on the real programs.

**How it showed:** One node's witness couldn't write. `status --check` passed and called another node safe to stop, and without that one no shard took appends.

**Cause:** The verdict counted sequencers and replicas, but not the witnesses that every cut needs.

**Fix:** A stop is [safe](../../safe-stops.md) only if a set of the panel would still answer. A witness that fails says so, and `status` names it.

**Cost:** None. The case had begun to pass by itself, since a witness now makes a bad file anew. It now makes that fail too, and then failed without this fix.

**Test:** `SafeStops.AreNoneBesideAFailingWitnessWhichTheStatusNames`, and the case of this name.
