# Retried jobs filled a split lane

**Found by.** A model that tried to break [an earlier fix](../lifetime/long-delays-hold-up-a-short-one.md).

**How it showed.** After a burst, only 512 of 700 failing jobs were delivered. Release 0.4.0 delivered all.

**Cause.** A split lane had only 256 places, to keep the value small.

**Fix.** Every lane has 1,024.

**Test.** `Delays.ASplitLaneHasAsManyPlacesAsTheFirst`.
