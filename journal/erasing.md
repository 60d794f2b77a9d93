# Erasing one tag's data

## The problem
One person's data couldn't be removed. After a trim of everything it was still on all three replicas, in recycled files and in the open segment.

## Where an erasure lives
| option | verdict |
| --- | --- |
| a command in the home shard's log, like a release | It must reach every shard that has a link, and given-up links are listed nowhere. Engines' caches would need a numbered record too. |
| a key for each tag, which is destroyed | It costs a key lookup and a cipher on every append and read, and does nothing for stored data of earlier releases. |
| an entry of the metalog, kept for ever | Simplest, but every node would keep 28 bytes for each, in a snapshot that must fit in 8 MiB. |
| an entry of the metalog, and a mark on each erased entry | Chosen. The list is needed only until every loop has purged, and then reads pay one test of a bit. |

## Which entries it covers
"Up to sequence number N" was my first guess. A link has no number until its outcome comes, perhaps segments later, and an append in flight has
links on both sides of the erasure. Going by the home shard's length fails in the same case: the model shows a later record losing its data under its further
tags. Ending the epoch makes the rule exact and local to one entry, for the price of resending that shard's appends in flight.
That was [replaced later](late-calls.md), by a boundary that ends no epoch.

## Finding the bytes
The index finds a tag's records, but not its given-up links, dead batches, or trimmed records that still lie in a segment. A posting for each link under its home tag
would cost every linked append, and earlier releases wrote none. So a purge reads everything, and serves any number of erasures in one pass.

## Changing them
Writing a block in place would be 4 KiB instead of a segment. But all replicas purge at the same moment, so one power cut could tear the same neighbours on all of them.
A new file and a rename can't tear, and need no change to the manifest.

## The cost
Measured once, on three cores of a VM whose load average was near 100: with 135 MiB on each of three storage nodes and no other work, `erase --wait` took 1.5 to 2.2 s.
Beside `metalog bench --threads 1 --functions 200`, 51 erasures and their purges took 3.6 s, and that run made 12,000 steps a second where the one before made 20,000.
The sweep then had half of the disk's time. It now has an eighth beside a busy log, and that gain wasn't measured.

## What the tests found
Each rule was taken out in turn, and one story passed without its rule: it held a batch back, and never delivered it.

The simulator found a replica that sent a batch from one cached block of the old segment and one block of the new: zeros without their mark. A replica now redacts what it sends while it purges.

A loop that had lost its count of purged erasures first discarded its replicas at once, before it knew that any peer was sound. The count now has two copies, and the loop waits for its peers.

One random seed found a loop that served erased data from memory after its purge. A repair had already redacted the block on disk, so the sweep changed nothing, and kept its caches. It now always empties them. Its story showed the same of the writer's newest blocks, which a repair now changes too.

A second reader found that a replica which hadn't heard of an erasure could pull its zeros, and pass them on in a repair. It now pulls nothing from a peer that knows more.

## What remains
- The checker excuses any `trimmed` append to an erased tag once the history has a hole, so it seldom checks that new appends work.
- A purge's time grows with the whole log, and a restart loses its progress.
- Every purge rewrites every held file, whether or not it has the data, and waits while there is no room for that.
- Tags and request IDs stay. Replicas index their logs again by them.
