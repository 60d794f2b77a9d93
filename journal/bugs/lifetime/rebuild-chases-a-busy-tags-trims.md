# A rebuild chases a busy tag's trims for ever

**Found by** a model that tried to break [the copying of trimmed IDs](../disks/rebuilt-replica-calls-a-young-append-too-old.md), by reading. A script then showed it.

**Promise.** A replica that lacks entries [gains on the log](../../../docs/protocol/shards.md#failover-and-catching-up) under any load that its peers' disks can carry. Retention frees the disk.

**How it showed.** Retention kept 8 s, one tag got 40,000 small records a second, and a replica 80 ms away lost its disk. After 45 s it had none of the log, so the shard had two copies.
Its source freed nothing meanwhile, and went from 11 MB to 47 MB. Its own memory grew too. The build before a440e2f0 rebuilt it in 7 s, and with the load on 16 tags it takes under 20 s. These are measured.

**Cause.** `PeerService::add_trimmed_ids` sends a tag's IDs up to its newest trimmed record, 2,048 in a round trip. Each trim moves that end. If the tag gets more records than that in a round trip,
and trims come more often than their grace ends, the copy never leaves the tag.

**Fix.** IDs above the `max_seq` of the copy's base come with the log anyway. So `PullMarkers` names that number, and the pages stop there. The tester wrote the patch.

**Cost.** Eight bytes in each such request.

**Tried in vain.** A case with 200 ms and half the load. There the copy began again every 2 s, also with the fix. Probably the trims, 125 ms apart, took the offered base before the first request arrived.
The build before a440e2f0 wasn't healthy there after 40 s either.

**Test.** The case of this name, which failed before. It depends on speed, so `ctest` leaves it out, and no story shows the bug.
