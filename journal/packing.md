# Packing segments

## The problem
A loop's shards share its segments, so a shard that moved away left dead bytes until the next trim. Those [kept a grown cluster from rebuilding](bugs/disks/grown-cluster-never-rebuilds-a-dead-node.md) a dead node.
[A refill](refilling-a-full-loop.md) sheds them, but gives up a copy meanwhile, and so uses up the fault that its shards may have.

## Options
Only the last was built.

| option | why not, or why |
| --- | --- |
| Append the live batches again, and free the old segments. | The index and the checkpoints name positions, and would all have to follow. |
| Punch holes in the files. | Small batches of many shards share each block, so it would free little. |
| Rewrite a segment's file without the dead bytes, and keep every position. | Only the code that opens a file has to know. |

## The design
A packed file has a map that says which grains of 64 bytes it keeps, and then those grains. Opened, it looks like the whole file with zeros for the rest, which is what a repair of all its blocks would have left.
So reads, checksums, the scrub and repairs are unchanged. The sweeper for erasures writes the new file, by the same steps and with the same switch of the manifest. An erasure interrupts a packing [after one segment](bugs/erasures/steady-erasures-keep-a-node-from-packing.md).

The map is stored twice. If both copies are bad, the file counts as a plain one with only bad blocks, and is mended from peers. The file's ID holds its size, so the manifest keeps its format.

A loop packs when it is over a quarter full, after a shard has left it and after a boot. It rewrites a segment if that frees a 32nd of it.

## Results and cost
Three nodes that stored 146 MiB each stored 108 to 110 MiB ten seconds after a fourth was added. After a rebuild they stored 142 to 145 MiB (measured once, with records of 16 KiB).

Each round of moves may have a node read and write its log once more, paced like an erasure. A run of dead bytes frees about 64 bytes less than its size, so very small batches gain less.
An open packed file takes 16 bytes of memory for each block. Like a repaired segment, it can't be scanned if both manifests or both tables are lost, and then it comes from peers.
A packed file that was lost is [packed again](bugs/disks/lost-packed-segments-fill-the-disk.md). One that lost its map is whole until the next round, but counts with its packed size against `storage.capacity`. Nothing is packed before an upgrade is finalized.

A patch of a packed file must read the disk blocks that it shares with its neighbours. If one can't be read, the patch [waits until the neighbours have been fetched too](bugs/disks/bad-sectors-in-packed-segments-stop-shards.md).
Writing zeros for the neighbours was rejected, since a read may fail for a passing reason, and no peer has given their bytes yet.

## The rules in detail, as of 0.6.0

A loop's shards are mixed in its segments, so a shard that moves away frees none of them. A loop that is over a quarter full then *packs* them: it rewrites one at a time without that shard's bytes, and serves on meanwhile. A purge waits for at most one of them.

A loop that stays full estimates what a new copy of its shards would take.
If that leaves a tenth of its room free, and f+1 other replicas are healthy, it empties its folder and refills.
