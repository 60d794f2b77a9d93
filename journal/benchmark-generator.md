# A generator that checks every answer, cheaply

## The problem
At 1M steps/s the generator shares 32 cores with the servers, so it may use about 5 µs a step: 3.5 operations through the
real client, and a check of each answer. Across machines it must hand each shipment, with its expected state, to a random
generator, where one message costs 30 µs or more.

## Expected state
Keeping each shipment's records, or even their numbers, grows with the long tail and would have to travel. So data follows
from (tag, ID), and a shipment carries only a count and a running digest of its sequence numbers, twice: for what was
acknowledged, and for what was last read. That is 68 bytes on the wire whatever its length.

The job as specified has a hole: all its conditions hold, so a server that ignored conditions
would pass. One append in 1,000 is followed by one whose condition is stale.

## Handing over
These were compared on paper, and only the last was built.

| option | verdict |
| --- | --- |
| a random destination for each shipment | with 100 generators, about one message a shipment |
| a random destination for each 5 ms batch | pools do a random walk: after 60 s the spread is about 11,000 shipments, for a pool of 4,000 (computed) |
| a shuffled round of destinations | one message each 5 ms, and an even share for all |

## Cost
I expected system calls to dominate, and grouped threads by engine to make batches larger. With 16,000 functions on 4 threads
the kernel had only 13% of the profile. The top entries were cache misses: on the pending operation, and on the function that
its callback points to. The client now looks at 16 answers at a time and prefetches both (5034afb).

| measured, three alternating runs of 2 s, on a 32-core VM that was busy with other work | generator CPU a step |
| --- | --- |
| fc2f90d | 7.4, 7.2, 7.2 µs |
| 5034afb | 4.4, 4.2, 4.4 µs |

The command was `metalog bench --functions 16000 --threads 4 --seconds 2 --trim 5`, on 3 storage nodes, 16 shards and 4 engines.
At low load the cost is wake-ups instead: 34 µs a step at 20,000 steps/s (measured before that change, with `--history`).

Reading a page ahead in `replay` (2079f2b) was meant to hide the 26 ms that a 100,000-record tag costs the generator. The
machine was too noisy to show a gain: 90 to 129 ms before, 123 ms after.

## Trimming by default
A long run needs trimming, but a trim deletes the whole log's prefix, the user's records too. So it is the default only where
nothing can be lost: a local cluster whose log is empty at the start.

## The generator in detail
As it stood shortly before 0.3.0.

### Holds
With `--hold`, each shipment holds its tag from its first record to its last. A fraction of them (`--waiting`, 0.1) is never released, so trims overtake
those, and they stay on the cluster after the run. Any other shipment takes one last step to release its tag.

### Trimming
`--trim SECONDS` **deletes every record of the log** that is older than that, the benchmark's or not, and forgets the tags.
A run of more than 60 s keeps 30 s by default, but only on a local cluster whose log is empty when it starts.

On a cluster with a `retention.age`, give `--retention SECONDS` instead: the benchmark then trims nothing itself, but expects the cluster to.

A shipment retires when its age reaches 70% of that time (`shipments_retired`), so that no trim takes a live shipment's records.
If a step is stuck until 90% of it, an unexpected answer is counted in `unchecked_steps`, and not as wrong.

### What is checked
| answer | must |
| --- | --- |
| any record | have the data that follows from its tag and ID |
| any strong read | have a snapshot no older than any answer that the thread had before |
| any append | be numbered above every such answer |
| a shipment's read | give exactly the acknowledged records, in order, with their numbers, IDs and further tags |
| a shared tag's latest | be no older than any record of it that the process had seen, or been handed with a shipment |
| a conditional append | succeed; or with a stale condition, conflict and name the last record |
| an append sent again | be a duplicate, with the first number |

`--history FILE` also writes every operation to `FILE.PROCESS.THREAD`, at about 500 bytes a step.
`metalog check FILE.*` then tests all threads and processes against each other. `--history-sample N` keeps only the
operations of one tag in N, the same ones in every process. Such a history is partial, so it can't show a gap in the numbers.

### On several machines
Run one process beside each machine's engines. `--functions` and `--rate` are for that process alone.

```sh
metalog bench --endpoint 127.0.0.1:7000,127.0.0.1:7001 --fallback host2:7000 \
  --generators host1:7900,host2:7900,host3:7900 --index 0 --start-at 1800000000 \
  --functions 400 --rate 20000 --seconds 60 --trim 20 --rtt-ms 1.2 --config cluster.toml --out part0
metalog bench merge part0 part1 part2 --json
```

| option | meaning |
| --- | --- |
| `--generators`, `--index` | Every process's address, and this one's place in the list. It listens there, or at `--listen`. The port has no authentication: keep it on a private network. |
| `--start-at` | The Unix time at which the warm-up starts. The machines' clocks must agree to within a tenth of `--trim`. |
| `--fallback` | Engines elsewhere, for failover, and for appends that the last local engine's functions send again. |
| `--config` | Measures the CPU of that file's nodes from their `/metrics`. Give it to one process only. |
| `--out` | Saves the results. Histograms merge exactly. |

Give all processes the same seed, times and workload options. Process 0 does the trimming. Every 5 ms a process sends the
shipments that finished a step, with their expected state, to one of the processes, which it takes in shuffled order. It skips one that is
down or has too many shipments.

## The rules in detail, as of 0.6.0

By default the load is a closed loop, in which each of `--functions` starts a step as soon as its last has ended. With `--rate` it is an open loop: steps arrive as a Poisson process, and
latency counts from the scheduled arrival. An arrival that finds `--max-functions` functions busy is *shed*. Operations are retried, so a fault shows as latency. With `--burst-rate` or `--until-signal`, they fail after `--timeout`, as a program's do. Failing as `overloaded` or `unavailable` is then a result, and any other error still fails the run.

Every read of a shipment must return exactly its acknowledged records, and every read must come from a snapshot no older than any earlier answer. Every repeated append must be a duplicate, and every stale condition must
conflict. `--history FILE` also records the operations, so that `metalog check FILE.*` can test all threads and processes against each other.

With `--overlap`, a step sends the same calls together, and its append always has a condition. A read must then show the new record exactly if its snapshot reaches that record's number. The report calls these *overlapped steps*.
