# Storage's memory follows the machine's

## The problem
A loop kept 256 MiB of the log in memory on any machine. With many held tags in use, a tag then gains about one record while its last one is in memory, so nearly every step reads and writes a page. With `storage.recent=1GiB` and twice the postings, a tester's six cores did 1.45 times the steps (measured on a busy machine). And in a container of 512 MiB, the same defaults got a loop killed.

## The options
| option | why not |
| --- | --- |
| A larger constant | It kills small machines. |
| A fixed part of the machine's memory | Ten local clusters, started together, each take that part. A part of the *free* memory is no better, since all of it is free when they start. |
| `metalog up` and `config` write a number into the file | One file serves hosts of different sizes, and outlives them. |
| **A floor, and borrowing above it** | Chosen. |

A loop's *share* is half of the machine's memory, or of the lowest limit of its control groups, divided by the storage loops that the file lists for the host.

- Up to 1 GiB of the share is the loop's own. That gives the sizes of 0.6.0, and a smaller share shrinks all five in steps of an eighth.
- Half of the rest may be borrowed for the log's newest part, up to 2 GiB in all. Once a second the node adds its part of *what is available, less a quarter of the whole* to the loan, which is negative in a shortage. So a default never holds more than 0.6.0's did while the machine is short, whoever else runs there.
- A segment that trims have removed isn't worth borrowed memory, so a short log touches no more than before.

The prototype also doubled `storage.index_postings`. That memory can't be given back, and a restart, which replays up to one table, took 4.1 s in place of 2.1. Instead the table keeps its size, and the index keeps up to seven more generations while the log borrows. That is the reason for the bound of 2 GiB: the buckets' lists grow with the generations.

## How it meets the rest
- **Answers, trims, holds, erasures and upgrades.** Only the moment at which a cache forgets has changed, and no format. Two random runs in seven change the loan at random moments. A purge overwrites every image in memory, as before.
- **The simulator** is handed the loan as a function, and reads no machine.
- **Restores and standbys** take their share, and borrow nothing.
- **A restart** loads the whole window again in the background, two pieces at a time. Births of pages that were still to come are forgotten as before, but there are up to eight times as many.
- **Tests** set `METALOG_LOOP_MEMORY=1GiB`, so that a case which writes past the caches does so on every machine. They start clusters in too many ways for a flag.
- **The chart** sets the same unless the pod has a limit, since a pod sees the whole machine, and is evicted first when it is past its request.

## What was seen
Three loops under young held tags, with a file in place of `/proc/meminfo` (measured on a busy machine, once):

| | each node's resident memory, MiB |
| --- | --- |
| idle | 43 |
| after 28 s of load | 1,268 |
| a second after the machine became short | 750 |
| restarted, which took 1.5 s | 960 |
| short again | 395 |

Freeing a segment's memory isn't enough, since glibc keeps blocks of up to 32 MiB in its heaps. So they are handed to the system first.

No real control group was tried. The unit tests read files of both versions. A program that takes the free quarter within one second is quicker than the loops give way.
