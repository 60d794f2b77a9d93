# Keeping what lies behind a hole

[Repair in place](repair-in-place.md) needs a segment's table. Without one, a hole still hid or cost every later batch of that log.

## Bad blocks in an open segment
A boot walks from one batch's header to the next, so it ended at the first bad block. With a different one on each replica, all three waited for each other.

| option | why not, or why |
| --- | --- |
| Open such logs read-only, so that peers can fetch their sound blocks. | The newest records lie behind every replica's bad block, so nobody could give them. |
| Step over a bad block that lies within one batch. | Records of the usual size put a dozen headers in each block. |
| Search for the next header. | A record's data could pass for one. |
| Have each block name its first batch. | It changes every position, and the batches in the bad block would still have no places. |
| **Append the headers to a second file, the outline, twice a second.** | Built. The bad block is then ordinary damage. It costs about ten bytes a batch, and two syncs a second that nothing waits for. |

The outline lists only durable batches, and a boot uses it only if its walk ends sooner.

The first version also took a bad or missing last block for ordinary damage. `TheDraftsCanBePutBackThoughTheAnchorWentWithThem` then lost a record, because the boot went on and erased the drafts.
So the outline's last block must be sound. If the newest block or the last half second is damaged on every replica, they still wait, and destroy nothing.

## A segment that is lost with its table's copy
The replica ended its log at the hole once one peer had read the rest back, and freed all later segments. If that peer was lost during the refill, so were records that this disk had had whole.

| option | why not, or why |
| --- | --- |
| Wait for f+1 peers. | Two replicas with different holes would wait for each other, and meanwhile the hole has only one copy. |
| Lay the lost segment out anew, and keep the later ones. | The index points into the old layout, and a trimmed log can't give its index again. |
| Rename the later segments. | Nothing could use them. |
| **Keep them in the manifest, as the shard's remnant.** | Built. Purges and repairs treat them as any others. When no peer gives the next batch, the replica takes it from there. |

The remnant is freed as the new copy passes it, so it mostly needs little more room. A full disk drops it, since the refill matters more.
A lost open segment leaves no remnant, because nothing follows it. A replica that restarts during the refill, after it has lost all its peers, waits for `may-cut-log` before it uses its remnant.
