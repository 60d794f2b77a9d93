# Load alone moved primaries

**Found by.** a model that ran held shipments on 39 machines, and another that traced moves on full hosts.

**How it showed.** 111 failovers in a calm 70 s, and 6 to 22 in each long overload of three equal hosts.

**Cause.** The slowest of equal loops counted as weak. It lost all its primaries, which overloaded its peers, and got them back after two seconds.

**Fix.** Loops tell their capacity, and a full one loses a primary at a time to a clearly stronger one. [weak-machines](../../weak-machines.md) has the rule, and what was tried.

**It is only partly fixed.** The case now also counts the moves of the new rule, and saw 1, 2 and 2 in three runs. In the one whose log was read, a loop was "full, and weaker than a follower that has room". The three loops share a core there, and probably the others count time as spare that the full one is using.

**Cost.** A machine that is only twice as weak sheds its load over a few seconds.

**Test.** `UnevenStorage.AWeakLoopsPrimariesDoNotKeepComingBack` fails with the old rule. Its neighbour, of nearly equal loops, passes with both, so only the case shows that half. The unit test of the old verdict went with that verdict.
