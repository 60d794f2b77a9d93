# A node that was frozen for long halts together with its twin

**Found by:** A model. It is open.

**How it showed:** A storage node was frozen for 15 s, while a twin started at another address. The twin halted, since the cluster has that name at the first address. The true node halted too, since its name had been taken.

**Why it is open:** A node that is silent [for ten seconds](short-stall-hands-a-name-to-a-twin.md) loses its name, even to a twin that is then refused. No fix has been tried.

**Test:** The case of this name, which is expected to fail.
