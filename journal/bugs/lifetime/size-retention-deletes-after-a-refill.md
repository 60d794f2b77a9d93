# Retention by size kept 70% of its size after a refill

**Found by.** a model that checked a record of clients' requests.

**How it showed.** With 64 shards and a size of 64 MiB, the log fell from 60 MiB of data to 41 after one node had lost its disk and refilled.

**Cause.** A refill writes shard after shard, so nearly every segment has a record from the log's end. A segment counted whole until its newest record was trimmed, so that replica reported its full size for any trim point.

**Fix.** [Batches count, and not segments](size-retention-deletes-when-replicas-move.md). A refill also [gets truncation points batch by batch](size-retention-stops-after-restart.md), where it had one for each page.

**Cost.** Reasoned: a refilled replica frees those mixed segments late. With less than a few MiB for each shard, it can take up to twice the size until the log has turned over once. The case now keeps 101% (measured once).

**Test.** `SizedLogOfManyShards.KeepsItsSizeAfterRefills`.
