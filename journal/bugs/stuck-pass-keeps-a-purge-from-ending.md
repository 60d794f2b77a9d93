# Open: a stuck pass keeps a purge from ending

**Found by:** the simulator, with seed 344 at f783c704.

**How it shows:** After all faults have ended, an erasure waits for one storage node for over 30 simulated seconds. That node's disk had been rolled back several times.

**Cause:** Only partly traced. The node's sweep has ended, but its held file stays stale. The file is rewritten only between passes, and a forward pass neither ends nor is abandoned.

**Left to try:** Find which lookup of `Pass` keeps waiting. One suspect is the call of `newest_in` in `Pass::judge`, which came with [the IDs of released further tags](further-tag-released-before-its-pass-frees-ids-early.md). Another is the wait for `assumes_through`. No fix has been tried, and it is unknown whether 0.4.0 has the bug.

**Test:** `sim_seed_expected_to_fail`. The other seeds run as before. The fix should join the ranges in tests/sim/CMakeLists.txt again.
