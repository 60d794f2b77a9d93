# Choosing a shape from the cores

## The problem
The published rates needed a shape chosen by hand from five flags. More loops are not better: a turn costs about the same whatever
it carries, and every storage loop syncs by itself.

## Loops
Measured at commit 7c42019 on a 32-core VM that ran nothing else, with `bench/machine/measure.py` under `taskset`, so the generator
shared the cores. Closed loops of 3 s, three runs each. "8 + 6" is 8 engines, and 6 storage loops on three nodes.

| cores | functions | shape | 1,000 steps/s | µs a step |
| --- | --- | --- | --- | --- |
| 4 | 600 | 1 + 3 | 76–101 | 25.5–33.5 |
| | | **2 + 3** | 81–97 | 29.2–34.9 |
| 8 | 1,500 | **2 + 3** | 176–189 | 21.8–23.8 |
| | | 4 + 3 | 186–208 | 22.2–26.2 |
| 16 | 3,000 | 3 + 3 | 286–328 | 16.2–18.6 |
| | | 5 + 3 | 341–359 | 19.3–20.4 |
| | | 4 + 6 | 297–314 | 27.3–28.9 |
| 32 | 6,000 | 5 + 3 | 468–492 | 16.2–16.8 |
| | | 6 + 6 | 524–528 | 19.3–21.0 |
| | | **8 + 6** | 559–580 | 21.0–22.5 |
| | | 8 + 9 | 531–569 | 24.3–27.3 |
| | | 12 + 9 | 491–570 | 27.1–29.8 |
| | | 10 + 12 | 433–506 | 33.4–37.0 |

A loop for each core was the obvious rule, and loses: 22 loops on 32 cores carry less than 14. The rule is an engine for four
cores and a storage loop for five, which gives the bold rows, and 4 + 3 on 16 cores. A second engine costs nothing that shows on four cores,
and lets clients fail over. With the sequencers, about half of the cores have a loop. A list of hosts uses that same half, which was not
measured on separate machines.

### Again, with cheaper engines
At a05d20b on 32 cores, in open loops of 5 s, three runs each:

| shape | at 550,000: append p99, ms | read p99 | µs a step | at 750,000: append p99 | read p99 | µs a step |
| --- | --- | --- | --- | --- | --- | --- |
| 4 + 6 | 9.2–10.5 | 3.2–3.6 | 16.4–17.5 | 11.3–14.4 | 4.9–5.8 | 14.1–14.2 |
| 6 + 6 | 8.8–12.5 | 2.8–3.0 | 17.9–18.2 | 10.2–13.2 | 3.7–4.3 | 14.8–15.2 |
| **8 + 6** | 7.3–14.4 | 2.3–2.6 | 20.2–20.9 | 12.3–14.3 | 3.6–7.0 | 16.8–16.9 |
| 6 + 9 | 10.2–12.7 | 3.2–4.0 | 21.3–22.6 | 27–33 | 3.9–5.5 | 17.1–17.9 |

Appends' tail sets the limit in every shape, and more storage loops make it worse, which points at the one disk that they share. Engines trade CPU for reads' latency, so the rule stays.
The highest peak, 1.18M, came from 6 + 9 with one shard for each loop, against 1.0M to 1.06M for the rule's shape. Pinning every loop to a core saved 7% of the CPU and 0.7 ms of read p99. It wasn't kept.

On a quiet host 0.2.0 also holds 500,000 for 60 s, at 19 µs against 21. So its published 350,000 was partly its host's doing, and the gain since then within the limits is in latency alone. At the peak it is a fifth.

## Shards
A cluster can't add shards, so `config` should found it with ten times what it needs, once 200 cost at most 15% more than the best number.
They don't yet. These are µs a step, with 400,000 steps/s offered to 6 storage loops, three runs each.

| shards | 7c42019, 4 engines | fabd3f4, 8 engines |
| --- | --- | --- |
| 6 | 19.9–25.1 | 27.4–33.9 |
| 16, then 12 | 20.4–21.3 | 27.9–28.8 |
| 60 | 21.7–22.6 | 29.4–30.2 |
| 200 | 25.2–27.1 | 32.4–32.8 |

By the medians, 200 cost 24% more than the best and then 18%, and 60 cost 9% more both times. Most of it is in storage. A set of runs at 3d97e31
said 14%, but its machine was starved by its host and carried only about 300,000. So cores give two shards to a storage loop: with one, a
failed loop's whole work would go to one other.

The two columns also show the price of a shape that is made for the peak: at this load, eight engines cost 12 µs a step where four cost 6.5.

## Without the flag
`up` could take the machine's cores. But its documented nodes are what scripts name, and a developer's large machine would start
dozens of processes for a demonstration. So the default stays.

## After engines lost their cache
Measured on 32 cores, in closed loops of 24,000 functions for 3 s, three runs each by turns. Storage's six loops had become the limit, with 42% of the machine idle.

| engines; storage loops | steps/s | µs a step, of which engines |
| --- | --- | --- |
| 8; 6 (`--cores 32` before) | 0.88M–1.06M | 13.7–17.1; 5.8–6.7 |
| 6; 9 | 1.10M–1.27M | 12.8–15.5; 4.3–4.9 |
| 6; 12 | 1.09M–1.18M | 13.3–15.4; 3.9–4.4 |
| 4; 9 | 1.13M–1.17M | 11.3–12.1; 3.3–3.4 |

An engine takes most of a core whatever it carries, so `--cores 32` now gives five, and nine storage loops. Huge pages for the heap (`glibc.malloc.hugetlb=1`) gained nothing.
With 64,000 functions, six engines and nine loops did 1.34M to 1.42M, and a RAM disk no more. All loops were then full. About a third of a storage loop was in the kernel's sockets.

On separate machines of 4 cores, two storage loops now beat one: 759,000 against 570,000 steps/s on six nodes, and 4.04M against 3.50M on 48 (single runs). That is what `cores=4` chooses.

## The rule in detail
As it stood shortly before 0.3.0.

### Cores
```sh
metalog up --cores "$(nproc)"
printf '%s cores=16\n' db1.example.com db2.example.com db3.example.com | metalog config -
```

Given a number of cores, these commands choose the loops and shards that other flags leave open. Without it, each node has one loop. About half of the cores get a loop, since
the kernel, helper threads and functions need the rest. Nothing is pinned or capped: use `taskset` or a cgroup for that.

| | loops | shards |
| --- | --- | --- |
| `up --cores N` | N/6 engines of one loop, and at least 2. The storage nodes share 2N/7 loops. | 2 for each storage loop |
| `cores=N` after a host, or `config --cores N` for hosts without it | The host's nodes share N/2 loops evenly, after one for each sequencer. | the same, and at least 16 |

A cluster can't add shards later, so give `--shards` if it will grow.
