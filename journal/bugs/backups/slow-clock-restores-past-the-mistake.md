# One slow clock made `restore --at` go past the mistake

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A storage node that was an hour behind wrote a point after a mistaken trim, and `--at` a moment before the trim chose it.

**Cause:** A point was dated by its writer's clock alone.

**Fix:** A point counts as no earlier than its snapshot's time, or than any point before it in its life.

**Cost:** A clock that was ahead makes `--at` err early.

**Test:** `RealHistory.SlowClockDatesNoPoint*`, and the case `slow-clock-restores-past-the-mistake`.
