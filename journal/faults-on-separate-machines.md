# Faults on separate machines

Only a real power loss tests fsync, so both checks of the promises also ran on separate virtual machines.

## The project's own check, before 0.1.0
The recorded workload ran on ten 2-core VMs, with TLS and tokens on.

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

## The independent check, on 0.2.0
[The independent check](independent-check.md) ran three times on ten virtual machines, with TLS and tokens on: at 9cc6b8b; at e68b5bd,
after fixes to the engine's throttle, its timers and the resending of links; and at 0c2ed94, after a fix to when an engine sends a fence to a relay.

| machines | cores each | each ran |
| --- | --- | --- |
| 3 | 2 | a sequencer and a relay |
| 4 | 2 | a storage node and an engine (12 shards, f = 1) |
| 3 | 4 | a recorder, and an engine that joined from a seed. They kept their power. |

By default three relays are too few for doors, so the second and third runs set `engine.doors_from_relays=3`. The tellers worked for 370 to 380 s,
and `metalog bench` offered 4,000 steps/s for 227 s of them. Each run had these faults. Its seed drew their order and their victims.

| fault | times | on |
| --- | --- | --- |
| a machine is destroyed, and replaced by an empty one | 2 | a storage node's and a sequencer's, which were both gone for about 40 s |
| power loss, which drops unsynced writes | 9 | all seven servers (3, once with slowed disks), all storage, all sequencers, or one machine (4, once while cut off) |
| a partition | 9 | a minority with a recorder (3), an engine from the sequencers (2), one-way (3), partial (1) |
| a pause | 3 | a storage machine, a sequencer's, or two sequencers' at once |
| 5% of packets lost, 2% doubled and 5% reordered | 1 | all servers |

The last power loss, with a kill of the recorders' engines, came just before the audit.

| | first run | second run | third run |
| --- | --- | --- | --- |
| commit | 9cc6b8b | e68b5bd | 0c2ed94 |
| seed | 9904 | 9914 | 9924 |
| doors | off | on | on |
| calls judged | 1,364,242 | 1,331,635 | 1,351,050 |
| records | 1,008,235 | 1,005,047 | 1,009,738 |
| **breaches** | **none** | **none** | **none** |
| planted breaches that were reported | 18 of 18 | 18 of 18 | 18 of 18 |
| calls to engines without a quorum, in six outages: refused | 1,564 | 1,553 | 1,611 |
| and answered lawfully from the ordered prefix | 2,666 | 2,512 | 3,236 |
| the benchmark's steps, with no wrong answer and no error | 864,231 | 864,143 | 862,984 |

Each time the cluster healed with no help but restarts. No process ended by itself, as far as the logs go: those of the
two destroyed machines were lost with them.

## Both checks on one machine, for 0.3.0
No separate machines were at hand, so a model that had written none of the product ran both shapes on one, once each, at 71be746c.
They had six cores of an overloaded 32-core VM, beside two other clusters. So they say nothing of a real power loss, or of speed.

```sh
tests/outside/run.py --seconds 300 --sequencers 3 --storage 4 --engines 4 --relays 3 --shards 12 --seed 710801
tests/faults/random_faults.py --seconds 150 --sequencers 5 --storage 5 --engines 7 --shards 16 --seed 710802
```

| run | faults | calls judged | records | result |
| --- | --- | --- | --- | --- |
| `outside` | 52 | 160,773 | 5,574,734 | **failed**, with one breach of "a trim frees its IDs" |
| `random_faults` | 34 | 902,904 | 200,650 | passed, with 34 backups, of which 2 were restored |

The breach is [an open bug](bugs/operations/restart-refuses-a-given-up-id.md). A tag gave a record up and was released, and a trim freed the record's ID. All nodes were killed 8 s later, and then an append with
that ID was refused as `trimmed`. No record was lost or doubled. A script with those steps got the same refusal after a restart, and none before it. The run wasn't repeated.
It reported all 22 breaches that it planted, and the benchmark's 5,524,918 steps had no wrong answer and no error.

In `random_faults`, one healing took 57 s of the 120 allowed, after a storage node had lost its disk. Shards kept failing over from all the slow storage nodes meanwhile, so overload is likely, but not proven.
With only lost disks, fewer nodes and less other load, the longest of ten healings took 4.7 s. At a4a6fed, run at the same time, it was 8.0 s.

## A deep log through real power losses
The question is whether tag pages and the panel of witnesses keep every promise when unsynced writes are really lost. Only a machine's power loss drops those, and eight small machines are enough.

Commit 070740fc ran on four storage machines and three sequencers', with two clusters side by side. The engines and clients kept their power. All figures are measured.

- **The deep one** was aged by 5 million steps of 200,000 held shipments, with the deep job's small caches and a retention that trimmed half of its log. The kernels dropped their page caches every second. It then took 8,000 steps a second, a fifth of them cold resumes.
- **The other** ran `metalog record --keep 150000 --erase` at 5,000 calls a second, with segments, caches and pages of 1 MiB.

| run | power losses: all servers; all storage; all sequencers; one machine | partitions | operations checked | result |
| --- | --- | --- | --- | --- |
| 340 s | 16; 6; 6; 13 | 6 | 3.4M | no breach, and no wrong answer or failed call in 2.7M steps |
| 115 s, at 1,500 disk operations a second and less load | 8; 0; 0; 0 | 0 | 0.3M more | the same, in 92,000 steps |

After each run the shipments were replayed in full, and all were right. Both clusters healed by themselves, no node found damage, and the recorded history showed all 555,832 of its records.
