# Bits for request IDs in a deep log

## The problem
A run's two filters shared 17 bits for each posting, and tags came first with 16. In a deep log nearly every tag has one record in a run, so the IDs got none.
Each append to an old tag then read a block of every run that had the tag, only to learn that its ID was new. That was 0.38 to 0.46 reads for each append (measured on a prototype of the deep job).

## Options
The figures are counted in the simulator, for 300,000 tags of one record each, and 1,000 new IDs.

| the IDs get | reads | bytes of memory for a posting | for a record on three replicas |
| --- | --- | --- | --- |
| what is left of 17 bits | 894 | 2.3 (computed) | 6.8 |
| **that, but at least 7 bits** | 55 | 3.15 | 9.4 |
| 16 bits of their own (5bd0c405) | about 1 (computed) | 4.3 (computed) | 12.8 |
| 6 bits, taken from the tags | not built | 2.3 | 6.8 |

The cluster may grow by 10 bytes for each record, which rules the third out. The last would make each of a dozen runs wrong about a tag once in a hundred, for reads as well as appends.
Logs whose tags have several records in a run are as before, at 2.1 to 2.2 bytes.

A filter's size is stored with it, so 0.5.0 reads these files. Older runs get the bits when they are next merged.
