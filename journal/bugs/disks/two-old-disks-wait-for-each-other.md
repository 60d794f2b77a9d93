# Two old disks waited for each other

**Found by.** a model testing the core's promises.

**How it showed.** With f = 2 on three nodes, two came back with disks from before erasures that the metalog had dropped. Each waited for two healthy peers, for ever.

**Cause.** A loop asked for f+1 full copies, or all the others, before it discarded its own. That assumes that no other loop waits.

**Fix.** One full copy is enough. The waiting loop can't serve from its own copy anyway, so only the refill brings redundancy back. A loop that waits is silent, so the last full copy is never given up.

**Cost.** Reasoned: if that one copy is lost during the refill, no old copy is left either. That takes more than f failures.

**Test.** `TwoOldDisks.DoNotWaitForEachOther`.
