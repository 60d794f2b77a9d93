# An erasure gave the ballast to another program

**Found by:** A model acting as a tester of [a fix](full-small-disk-never-purges.md). No release has it.

**How it showed:** Another program filled the disks and went on trying. After one erasure it had the ballast's room too, and then no trim freed anything.

**Cause:** The ballast was lent to any rewrite that lacked no more than its size. On a small disk that holds even with no byte free.

**Fix:** It is lent only while a quarter of the reserve is still free, as appends leave it.

**Test:** The case of this name.
