# A node that was frozen for long halted together with its twin

**Found by:** a model.

**How it showed:** A storage node was frozen for 15 s, while a twin started at another address. The twin halted, since the cluster has that name at the first address. The true node halted too, since its name had been taken.

**Cause:** A node that is silent [for ten seconds](../operations/short-stall-hands-a-name-to-a-twin.md) loses its name. When it woke, each process gave way to the other.

**Fix:** A loop that learns that it has lost its name starts again, and so asks for the name as any new process does. A misplaced twin then gives way, and a rightful successor has it refused. A loop that loses its name twice within a minute halts.

**Test:** The case of this name.
