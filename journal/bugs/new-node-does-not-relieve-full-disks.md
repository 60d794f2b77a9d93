# A new storage node frees nothing on full ones

**Found by** a model testing the operator's tools. **It is still open.**

**How it shows.** Three storage nodes were full. `member add` moved 12 of the 48 replicas to a fourth, the three stayed as full, and no append succeeded in the next 25 s.

**Cause.** A loop's shards share its segments, and a segment is freed only when no shard needs it. So a shard that moves away frees nothing until a trim.

**Fix.** None was tried. It takes a compaction of segments, which the log doesn't have.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.
