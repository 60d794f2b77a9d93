# Keys, queues and locks for less CPU

## The problem
A server's core did 9,000 to 13,000 operations on keys a second, and 15,000 jobs. Redis with syncs does 100,000 and 65,000. The target was four times each.
**Jobs in calls of 100 reach 7 times. Keys reach 2.5 times, and single jobs 1.8, so those two miss it.**

## Where the time goes
All is measured with `bench/peers/objects.py` on a quiet 32-core AMD EPYC virtual machine. The servers had one core, one copy and a disk, and three Node processes kept 512 calls in flight. There were three runs of 2 s, by turns with 0.5.0.
The limit is what the same records cost through the log's own calls: one read, and one conditional batch.

| µs of CPU for one operation on one of 100,000 keys | 0.5.0 | 7d94d43d | the limit |
| --- | --- | --- | --- |
| the API's thread | 46; 48; 67 | 12.5; 15.2; 20.4 | none |
| the engine's loop | 14; 15; 21 | 4.4; 5.2; 6.6 | 2.2 to 2.6 |
| storage | 14; 14; 18 | 9.3; 10.6; 12.6 | 5.8 to 7.8 |
| the sequencer | 3.8; 4.1; 5.6 | 2.1; 2.4; 2.8 | 1.3 to 1.4 |
| **in all** | **78; 81; 112** | **28; 33; 42** | **9.3 to 11.9** |
| calls; reads; appends | 2; 2; 1 | 2; 2; 1 | 0; 1; 1 |
| the typical operation; the slowest 1%, in ms | 40 to 58; 59 to 86 | 15 to 22; 23 to 35 | 5 to 6; 11 to 12 |

The core computed for 96 to 99% of the time, so nothing waited for the disk or the network. The slowest were those that met the longest line for that core.
The 24-hour rule for chosen IDs cost nothing that shows: before this work, main and 0.5.0 both took 80 µs, in one run on a busy machine.

| µs for one job | 0.5.0 | 7d94d43d | in calls of 100 |
| --- | --- | --- | --- |
| the API's thread | 27 to 29 | 11.6 to 13.5 | 2.8 to 3.6 |
| the engine's loop | 14 to 16 | 7.8 to 8.6 | 1.2 to 1.5 |
| storage and the sequencer | 18 to 19 | 15 to 17 | 3.8 to 5.0 |
| **in all** | **59 to 64** | **34 to 39** | **7.9 to 10.1** |

Here the core computed for 72 to 77% of the time. For the rest, all callers waited for their queue's round. One append and one read in the log alone took 6 µs, in one run on a busy machine.

**With more cores.** An engine with four loops, on 16 cores, did 15,600 to 16,900 operations a second, since all its calls shared one thread. With a thread for each loop it does 110,000 to 128,000.
Those four threads then used 3.3 to 3.6 cores, and the four loops 1.8 to 2.1. The typical operation took 10 to 15 ms, and the slowest 1% about 100. That fits a closed loop whose calls gather at the one thread that is full, which wasn't checked.

## What was changed
The profile was flat, so no one function paid. The first five went in together, and were not timed alone. The shares are from the profile before them.

| change | why |
| --- | --- |
| Calls and answers cross between threads as one buffer for each turn. | Each call was a closure, which one thread allocated and the other freed. The engine's loop fell from 14 to 5 µs. |
| A key or a free lock leaves memory at once, unless it has lost a race, met a trim or owes a release. | It stayed for 100 ms, behind two timers, and was cold in the cache when it went. |
| Frames of coroutines are pooled, results are moved, and a callback needs no allocation. | Allocation took 20% of the servers' time. |
| Timers are a heap that is swept, in place of a tree. | Nearly all are cancelled. The tree took 3%. |
| A value is checked in one pass by Boost.JSON, and its members are found in one more, which skips over strings. | A state was scanned six times, byte by byte. With 50 kB, the API's thread fell from 1,860 to 135 µs. |
| A query is split once, and only what is taken is decoded. | It was parsed three times. The first version of this still split it twice, which was 13,000 of an operation's 67,000 instructions, and once is about 5,000. A binary form would save about 4% more, for a second way to reach every handler. |
| A turn's name has at most 15 digits. | With 19, the TypeScript SDK parsed each answer again, in search of large numbers. |
| A queue's lanes share their pages, and keep level under a backlog. A round serves 1,000 jobs in place of 256. | Every item was read twice. A job among 1,000 queues takes three reads in place of four. The keeping level came after the tables above. |

## What didn't pay
| tried | result |
| --- | --- |
| mimalloc, or a deeper cache in the C library | Nothing beyond the noise before the changes. After them, the deeper cache gave 30 to 34 µs against 28 to 42. |
| An `operator new` that keeps each thread's freed blocks (1ec60830) | With the query split once, 49,000 instructions in place of 67,000, and no time that showed in five runs by turns on a busy machine. The pool of frames has the part that counts. |

I had guessed that instructions bound the thread. But with 512 calls in flight, each finds its memory gone from the core's own cache: 260 to 420 misses for an operation (simulated, with 1 MiB). A cheaper allocator only moves the first touch of a block.

## What stands in the way
Four times is 20 µs. The engine's loop, storage and the sequencer alone take 16 to 22, so no change to the API's thread gets there. An operation would have to do less. These were all judged on paper.

| option | why not |
| --- | --- |
| Leave out the search for the ID, and let the append refuse a repeat. | It would save about 6 µs. But a repeat would reach the reducer, and no released SDK can take the recorded answer from a commit. An engine would have to remember which callers need the search. |
| One fetch for both the state and the ID. | It is the sound way to save most of that, and needs a new message in storage, engines and clients. |
| The SDKs read and append for themselves. | That is the limit, but repeats, offers and tidying would be written three times. |
| The SDKs gather single calls of a queue into calls of many. | Calls would share a timeout, a date and a failure, and engines of 0.5.0 lack those routes. |

Over HTTP, an operation's two requests take 64 to 75 µs of the API's thread. Sending, receiving and polling were about 30% of the servers' time there.

## Many jobs in one call
`put-many` first tries one atomic batch. If the log finds any repeat in it, each job is put by itself, by the code of `put`. So an ID counts once in any company, which a producer needs that cuts its batches elsewhere after a crash.
A job that is refused fails the call, since a list of results that nobody checks would lose it. `ack-many` lists the dead letters in a success, since those are still there.

| feature | what happens |
| --- | --- |
| trims, holds, erasures, restores | The items are those of `put`, and an acknowledgement changes the value as `ack` does. |
| upgrades | No stored format changes. An engine of 0.5.0 refuses the two paths, so upgrade the cluster first. |
| quotas | A batch of new jobs is one append, and is refused whole. |
| late attempts | The batch and each single put carry the call's date. A job without an ID gets one from the call's. An acknowledgement names its receipts. |
| dead letters | A repeated ID takes the way of `put`, which puts a taken letter back. |

## Figures that weren't measured again
The manual's table of clients was from before 0.2.0, and no quiet machine was free to repeat it. `bench/sdk/run` then gave 107,000 to 137,000 operations a second in Python, and 348,000 to 381,000 in Node. `bench/machine/paths.py` gave 45,000 appends or 64,000 reads for one thread of HTTP.
Three runs by turns with 0.5.0, on four cores of a busy machine, show the callers' CPU for an operation. Python's `gather` took 11.2 to 12.7 µs against 10.7 to 12.0, its asyncio tasks 14.3 to 18.1 against 10.7 to 13.9, and Node 3.5 to 4.2 against 3.8 to 4.4. So asyncio may have become slower.
