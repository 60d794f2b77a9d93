# Reads by number took an engine past its memory

**Found by:** a model testing ordering and reads.

**How it showed:** 30,000 reads by number on 1,024 shards took an engine from 13 MiB past 1,000 MiB within seconds.

**Cause:** That of [the abort with more shards](../cancels/reads-by-number-abort-engines.md).

**Fix:** The same.

**Cost:** The same. This flood peaks at 62 MiB (measured).

**Test:** `ScanMemory.ReadsByNumberThatWouldOutgrowItAreRefused`.
