# A small disk that appends had filled was never purged

**Found by:** A model acting as a tester.

**How it showed:** On full disks of 48 or 128 MiB, `erase --wait` never ended from about the third erasure on, until a trim made room. 0.4.0 has it too.

**Cause:** There a segment's rewrite needs three quarters of the reserve. After [the ballast](../../room-for-a-trim.md) has been emptied once, appends take its room, and it grows back into half of the reserve.

**Fix:** The ballast is lent to a rewrite that lacks no more than its size. It isn't lent if [another program may be filling the disk](erasure-gives-the-ballast-to-another-program.md), since a trim then needs it.

**Test:** The case of this name, and `FullDisks.ThatAppendsKeepFullArePurgedAgainAndAgain`.
