# Open: a choked node moves healthy primaries

**Found by:** A model acting as tester.

**How it shows:** One storage node gets no large packets, while appends have links. Every shard then changes its primary among the healthy nodes about every three seconds. Appends keep succeeding. It showed in 3 of 5 runs, and in 0.4.0 too.

**Cause:** Not yet traced. [The complaints of choked peers](primary-that-gets-no-large-packets-stays.md) were suspected, but it showed in 2 of 5 runs without them.

**Test:** The case of this name, which is expected to fail.
