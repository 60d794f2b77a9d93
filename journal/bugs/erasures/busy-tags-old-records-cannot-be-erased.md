# A busy tag's old records couldn't be erased

**Found by.** A model acting as a tester.

**How it showed.** `erase --upto N` failed for good with `conflict` once the tag had more than 16,384 later records.

**Cause.** An erasure's boundary was the end of the log, and it listed every later record as spared.

**Fix.** If they are too many, the primary looks for a *narrow* boundary, whose offset is just after the last erased record. Links are judged by their attempts, which aren't in the records' order. So it reads all the tag's records in the log, takes the highest attempt
of the erased ones, and spares the later ones below that. It can't read trimmed records. But at most 10,000 appends are ever under way, so after a gap the highest attempt of the next 10,000 covers them.
Repeats of the call join the search, which may outlast one call's timeout.

The metalog kept the highest boundary of each shard, by offset, as a shortcut. A narrow one with a low attempt would have hidden an earlier erasure's links. It now keeps the highest of each part, and narrow boundaries need cluster version 2.

**Rejected.** Judging a link by the tail at its append's arrival needs no attempts, but the home's log doesn't have that tail, so the primary couldn't tell which records to spare.

**What remains.** The call is still refused if it must spare more than 16,384 records. That takes a tag with trimmed records, an `upto` within 10,000 linked appends of those, and later appends with several linked records each.

**Test.** `ErasingAPart.*`.
