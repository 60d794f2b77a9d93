# Many erasures read the whole log

**Found by.** A model acting as a tester.

**How it showed.** Erasing 2,000 tags, whose records lay together at the log's end, read about 90 MB of a log of 109 MB. Now it reads 2 MB.

**Cause.** A purge asks each segment's filter about every waiting erasure, and each has a false match in a thousand.

**Fix.** A match is confirmed against a sorted list of the segment's keys, which is wrong once in a million. The list follows the table's copy in its file, where release 0.4.0 ignores it, and is read only after a match.

**Rejected.** A filter that is wrong once in a million takes about seven bytes a record, and every purge would read all of it.

**Cost.** Three bytes of disk for each different home tag of a segment. Sorting the keys takes 25 to 32 ns a record on each replica, off the loop (measured alone, with 250,000 keys, best of ten).

**What remains.** Segments that 0.4.0 wrote have no list. Every purge still rewrites the held files.

**Test.** `Sweep.ReadsNoMoreForThousandsOfKeysThatNoSegmentHas`.
