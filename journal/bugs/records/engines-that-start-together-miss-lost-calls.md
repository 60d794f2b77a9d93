# Engines that start together missed lost calls

**Found by:** A model acting as tester.

**How it showed:** Both engines were killed, and started at the same moment. In 4 of 28 such restarts, a limit of eight then had 12 or 13 calls. With the starts 50 ms or more apart, none of 30 did.

**Cause:** A dispatcher searched for the calls of its last boot only if the last heartbeat named it. A first heartbeat names only its sender. So one that read another's first heartbeat took itself for a newcomer, and never searched its partitions.

**Fix:** It also searches if that heartbeat says that its sender is searching.

**Cost:** A true newcomer that joins during a search keeps its limits shut until all have searched, as a restarted one does.

**Test:** `SixOpenCalls.KeepTheirPlacesIfTheOthersAreBackRightAfterOnesFirstBeat`, in which a limit of six had eleven calls without the fix. The case of this name is a race, so it could pass without the fix too.
