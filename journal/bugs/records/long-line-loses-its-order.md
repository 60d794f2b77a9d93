# Waiters past the 128th lost their order

**Found by.** A model acting as a tester.

**How it showed.** 35 later waiters of one engine got the lock before two earlier ones of another.

**Cause.** Each free place went to whichever engine had the next round.

**Fix.** The line has the 128 lowest [tickets](../dispatcher/woken-engine-takes-a-waiters-place.md), and a lower one pushes the highest out. A ticket follows all that its engine has seen, and the wall clock, so only waiters of different engines that find the line full are ordered by clocks. A longer line would only move the limit, and each round writes all of it.

**Test.** `Waiters.KeepTheirOrderBeyondTheLinesPlaces`.
