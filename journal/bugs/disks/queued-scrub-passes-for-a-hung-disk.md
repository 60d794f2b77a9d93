# A scrub that waits behind held reads passes for a hung disk

**Found by.** A model that tried to break [the watch on the oldest read](one-hung-segment-blocks-its-reads.md). The cause is its reading.

**Promise.** docs/protocol/sequencers.md: a disk hangs if it has work and finishes none for 2 s. One that is only slow must not count.

**Harm.** With reads of 200 ms on all three replicas, and 100 readers of held tags, the primary moved 15 times in 25 s. `status --check` failed 56 times of 76, at times with "1 of 1 shards take no appends".
Every read and append was still answered. Without the scrub there was no failover and no failed check.

**Cause.** The scrub's read counts as pending from when its job is queued (`Maintenance::scrub_closed` and `load_table`, src/server/storage/log/maintenance.cc). It shares four threads and one queue with up to 64 reads of held
files (`kMaxLoading`, src/server/storage/holds/held_disk.cc). Those finish all the time, but have a watch of their own, so the log's oldest read stays the oldest for 16 reads' time. That passes 2 s from about 125 ms a read (reasoned).

**Previous release.** a4a6fed passes the case, since it doesn't watch reads. The scrub is watched since 329126b6.

**Fix.** The read of a scrub or a table is pending only from when a thread has begun its job.

**Cost.** A hang of that read is noticed up to one heartbeat later (reasoned).

**Test.** The case of this name, which failed before the fix. It is timed, so CI leaves it out, and the simulator's jobs have no queue for a story to fill.
