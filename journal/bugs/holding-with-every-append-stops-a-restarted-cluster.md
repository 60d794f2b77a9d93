# Open: holding with every append stops a restarted cluster

**Found by:** a model acting as a tester. This is its report.

and A5. docs/appending-and-reading.md passes `hold=True` with every deposit, and so does shared state (`Cell::write`).

One tag has 6 million appends with `hold=True`, which is 100 a second for 17 hours. After a restart of the storage nodes, all of them were at full CPU and silent for 120 s: no append to any tag worked, and `/metrics` didn't answer. If only the first append holds, they serve after 0.5 s. A trim alone does it too: with 8 million, one trim stopped another tag's append for over 10 s, so that it failed, and the next for 3 s, with failovers. The loops then had 1.6 GiB each (control: 0.2 s, no failover, 0.8 GiB).

Cause: each such append is a posting in the events' space, and `Holds::find_changes` reads *all* of the tag's in one lookup (`all_from`, limit `UINT32_MAX`) whenever `busy_tags_` lacks the tag: after a boot, and after every pass (`end_copying_forward`). From cold files that lookup fails until every block is loaded, 256 reads at a time, and each try decodes and merges all that is loaded. `HeldEstimate::poll` makes that try once for each of its hundreds of samples in one turn, on every replica, and they are all of this tag. `perf` shows `Group::decode` and `absorb`.

Suggested fix: add no event for a hold that only prolongs one (keep just the newest), or read the events in bounded pages and keep the folded result across turns and passes. In `HeldEstimate`, look each tag up once, and stop at the first wait.

Elsewhere, by reading: with more than 1,024 busy tags in a shard, `busy_tags_` is cleared over and over, so each append reads its tag's whole history of holds.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
