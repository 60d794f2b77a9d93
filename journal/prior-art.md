# What limits earlier shared logs, and how this design answers it

The figures for Boki (ut-osa/boki 8e8c9ca) and IndiLog (MaxWies/boki 636e44d) come from an earlier study,
which is not in this repository. They were measured on one 32-core VM, and computed from there for 600 engines. We did not
rerun them.

## Scalog
Its good idea is the order of work: make a record durable first, and order it afterwards, with a cut that
only says how far each shard has got. Ordering then costs the same for one record as for a million. We keep that.

Its limit is that a cut waits for *all* of a shard's replicas, so the slowest disk sets everyone's latency
on that shard, and a dead replica closes the shard. Here a cut takes the length that f+1 of f+2 replicas have
reached, and a shard outlives its primary by one metalog entry.

## Boki
Two limits are often suspected, and neither is the main one.
- Gaps stored in 16 bits exist only in an optional index of IndiLog. They break on a cut of more than 65,536
  records, which at 2M appends/s is a pause of 33 ms. Everything here is 64-bit, or a varint.
- One mutex covers the index, which gives about 1M inserts/s. Here loops share nothing.

The real limit is that **the index is replicated, not partitioned**. An engine that indexes takes in every
record of the log. At 2M appends/s that is twice what one manages, adding engines doesn't help, and 600 of them
would need 71 GB/s. At 37 bytes a record, never freed, 30 TB of log needs 4.3 TB of memory on each.

Here a record goes to the home shard of its *tag*, so the index is partitioned by the key that reads use. A
read asks one replica. An engine's index is only a bounded cache, kept honest by 2 bytes of hint a record.

Placing by tag also buys what Boki lacks. Request IDs and conditions are decided by one primary, so exactly-once
needs no coordination. The price is links for records with several tags, and that one tag's rate is one shard's.

Boki's speed also comes from promising less. It acknowledges from memory, and a read on another engine just
after an acknowledgement was stale 8% of the time when idle, and 24% under load. Here every strong read waits
for a fence, and we get the cost back by sharing one fence round among all of an engine's waiting reads.

## IndiLog
It partitions the index, but by cut. A tag's records are then spread over all index nodes, so a miss must ask
each of them, and the cost of a read grows with the cluster. Partitioning by tag keeps it at one.

## What we expect to limit us instead
Messages. One of 600 engines has about 12 operations a millisecond for 200 shards, so batching by destination
fades as the cluster grows. Relays are the planned answer.
