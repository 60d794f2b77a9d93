# A history whose replay outlasts the timeout stalls

**Found by:** A model acting as tester. It is open.

**How it showed:** With 400 results of 1 MB and a timeout of 2 s, each run made few steps, and its twins slowed it further.

**Why it is open:** A run would have to work past its timeout, and keep twins out meanwhile. But undos rely on it that no call begins after the timeout. The dispatcher could extend the timeout of a run that is still replaying, which wasn't tried. Checkpoints avoid it.

**Test:** The case of this name, which is expected to fail.
