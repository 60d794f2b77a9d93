# Repairing a lost segment in place

## The problem
A replica that missed one segment cut its log there, and pulled all the rest: 96% of the log for an early segment (measured, on 0.3.0). It cut on the word of one healthy peer, and a peer is healthy until
someone finds its bad blocks. So the cut could destroy the last sound copy of a later record. The case `cut-at-a-hole-trusts-an-unscrubbed-peer` showed that in 6 of 6 runs.

## The options
Peers have the batches, but not their places: each loop interleaves other shards, and the index holds positions. Only the segment's table has those, and it was in the lost file.

| way | why not, or why |
| --- | --- |
| Lay the fetched batches out anew. | Every posting into that segment would need translating, for as long as it is kept. |
| Take the positions from the index. | It has no posting for a batch without records, and none past its checkpoint. |
| Keep each table in the next segment too. | Neighbours are the likeliest to be lost together, and a purge or a move frees either one. |
| Keep each table in a small file of its own. | Chosen. It costs one more sync for each segment, and about six bytes a batch. |

Only the last was built.

## One kind of damage
A missing file reads as zeros, so a lost segment is only many bad blocks, and the scrub, the purge and reads need no case for it. A truncated or overwritten file is mended in the same way.

The list of bad blocks had to grow for that. It held 256, was rebuilt for each restored batch, and synced each patch alone. Now any number wait as ranges, and a window of 8 MiB is in memory.
A window that makes no progress for five seconds makes way for the next, so batches that no peer has hold up no others.

The first sketch made the file anew at once, and listed its bad ranges in the manifest, so that a crash wouldn't hide them. Writing the patches under another name is simpler. The missing name is itself the record of the loss,
and a tool that restores only missing files still restores this one.

A replica that met a bad batch while it loaded its log used to cut there too. Now it waits for the repair. That needs a loading replica to serve pulls, or two of them would wait for each other.
It can't yet tell its dead batches from its live ones, but the asker can.

A patch may be redacted, while the lost file isn't. So a purge now gives every patched segment a new name, and an old file that is put back afterwards isn't used.

## A trimmed log without its index
Two more paths dropped a sound log on a peer's word: a lost index of a trimmed log, and a bad batch that the peers had trimmed. A loss at the log's end leads to the first, if a checkpoint had passed it.
Such a replica lacks only the markers and the held file, so it now copies those, and indexes its own log again.

Markers go with a base, and each replica has its own. If the peer's is the later, the replica frees its log up to that. Otherwise it needs its own, which only the lost index had. So the log's manifest now keeps it too.

## What the random runs found
A fifth of the runs now delete, truncate or flip segments on any number of replicas, as long as each batch keeps a copy, and restart them under load. With that in every run, one of the first 900 seeds never healed.
A peer's pass over its holds had come a moment later, and so it had freed one more entry. The damaged replica couldn't free that before the next trim, and none came. It now repeats its pass.
The next 2,000 seeds showed nothing more about repairs.

## What is left
- A segment that is lost together with its table's copy still cuts the log there, on a healthy peer's word. So does the loss of an open segment, which has no table yet, but little follows that. [A remnant](outlines-and-remnants.md) has since kept what follows.
- Indexing a log again takes time in proportion to its size, and the replica is missing meanwhile.
