# Large records and pages

## One record beyond the limit
A fetch has a byte limit, and pages over 128 KiB need one of the engine's few permits. But an answer always held its
first record, so `latest` of a 1 MiB record needed none. 300 such reads in a row made a replica build 300 MB in one
turn, and the cluster stalled for about 20 s with failovers.

Now the replica says "too large", and the engine asks again with a permit. That costs such a read one round trip.
A shard also answers at most 4 MiB a turn, since a conflict's check has no client to hold a permit. The same
300 reads took 0.5 s, with no failover (measured once).

## Listing what doesn't fit
A page of a long tag listed up to 100,000 postings in order to send 14,000. Now the first 256 give the records' size.
Storage's CPU for a replay of 100,000 records fell from 45 and 54 ms to 26 and 29 ms, in alternating runs.

## A second page in flight
A scan fetched its next page when it sent one. Now it does so when the client asks for the page before, guessing where
that will end. In alternating runs at a load of 95, warm scans went from 1.42M to 1.52M records a second to between
1.21M and 1.82M, and scans from disk stayed at 0.9M. So the gain isn't shown beyond the noise. It was kept because a
page's median wait fell in every run, from 8.3 to 8.9 ms to between 5.8 and 8.2.

## Left as they are
- **Padding in a quiet log** is up to 20 times the payload, and at most about 2 MB/s. Avoiding it means writing a
  block twice, which a torn write can punish, or compacting segments, which moves what the index points to.
- **The index's tables** take about 220 MiB a loop once it has seen 3M records. They are why a running workflow needs
  no disk read, and `storage.index_postings` shrinks them.
