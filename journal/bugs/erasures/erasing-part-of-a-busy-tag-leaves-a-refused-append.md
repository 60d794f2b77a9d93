# Erasing part of a busy tag left a refused append

**Found by.** A model acting as a tester.

**How it showed.** Two appends with the same data and further tags raced for `if_last=0`. After 17,000 later records and an erasure of the winner, the loser's links kept the data. No release had this.

**Cause.** That of [the same with a trimmed record](erasing-part-of-a-busy-tag-leaves-its-links.md).

**Fix.** The same.

**Test.** `Ways/ErasingAPartWithFewLinks.*`.
