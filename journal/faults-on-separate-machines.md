# Faults on separate machines

Only a real power loss tests fsync, so the recorded workload also ran on ten 2-core VMs, with TLS and tokens on.

- Seven VMs ran 5 sequencers, 5 storage nodes (16 shards, f = 1) and 7 engines, started by `metalog host`.
- One ran `metalog record --rate 12000 --keep 300000` against all seven engines, and then `metalog check`.
- For 150 s, one seeded list of 32 faults: power loss on all seven at once (9 times) or on one (9), pauses (4),
  partitions (4 two-way, 1 one-way), and 10% loss with 20 ms of delay (5). Power loss dropped unsynced writes.

The same list ran three times, with a fix after each of the first two.

| commit | operations | result |
| --- | --- | --- |
| about 7d5ffbd | 2.54M | 3 breaches, one bug |
| 95bd0ee | 2.86M | 1 breach, another bug |
| 2772f0b | 2.82M | no breach; all 628,004 records accounted for |

No run lost or renumbered a record. Both bugs were in atomic batches, and neither needed a power loss.

1. **A batch passed for a duplicate of two separate appends.** `a` and `b` were appended one by one, and lay
   next to each other in their shard's log. A batch {a, b} then arrived while both were unsettled. The primary
   saw neighbouring ordinals and said "duplicate", which promises numbers in a row. But different cuts had
   ordered them, with other shards' records between. Now a batch that meets an unsettled ID waits for the
   numbers. The simulator had missed it because its workload never regrouped records.
2. **A snapshot ended inside a batch.** A lagging replica raised its `through` to a closed link's number, which
   can lie in the middle of another shard's batch. That line was itself the fix for a stale read, made twenty
   minutes before. The simulator found this one at the same time.

The lesson: the value was not in the machines but in a second workload, written without sight of the code.
