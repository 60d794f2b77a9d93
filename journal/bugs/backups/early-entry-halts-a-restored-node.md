# An early entry halts a restored node

**Found by.** the simulator.

**How it showed.** A story of a restore began to fail when another fix shifted its timing. Restored storage nodes halted when the new metalog reached the length of the old one.

**Cause.** An entry of the old history was still on its way, and reached them after their boot. They kept it until its turn, and then took it for proof of another history.

**Fix.** An entry that came before its turn is dropped if it doesn't continue the hash chain. One that comes in its turn still halts the node.

**Test.** `Restores.AStorageNodeThatWasLeftOutHaltsThoughTheLogHasPassedItsTail`, unchanged.
