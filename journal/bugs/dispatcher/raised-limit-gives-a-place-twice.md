# A limit that rose could give a place twice

**Found by:** the simulator's story of a rolling restart, after an unrelated change had shifted its timing.

**How it showed:** When the calls of stopped engines ended, five calls began under a limit of four.

**Cause:** Each dispatcher works out what another's bid has got, by its own idea of the limit. They learn at different times that orphans have ended, or that an operator has raised the limit. The later one took the other's places for free.

**Fix:** When its limit changes, a pool assumes that the others have got all that they asked for, until their next beats.

**Test:** `Pool.APlaceThatAnotherHasTakenUnderARaisedLimitIsNotFree`.
