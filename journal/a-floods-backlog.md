# Where a flood's backlog waits

## The problem
Three times the peak, with as many functions as arrive in one second, cut goodput to 28 to 54%, and calm didn't return. [The first look](strain-on-one-machine.md) blamed the retries of refused calls.

Arithmetic sets a second limit. The flood leaves three seconds of work, and the load after it leaves 30% of the cluster spare. Served in order, that takes 10 s to drain.
So calm in 5 s needs new calls to go first.

## What was tried
Measured on 4 shared cores, with one engine, a flood of 10 or 15 s and about 390,000 functions. One run each, beside compilers.

| client | a call in the flood takes, ms | new calls are near calm | |
| --- | --- | --- | --- |
| as it was | 800 to 1,400 | after 5 to 6 s | |
| refused calls wait in a line | 600 to 900 | after 4 s | It had only 20,000 retries: most calls weren't refused. |
| and so do new calls, past 32,768 in flight. Each goes anyway after an eighth to a quarter of its time. | 100, and then 7,000 | after 7 s | Those that went anyway pushed new ones into the line, which then did the same. |
| the same, after a quarter to three quarters (chosen) | 90 to 140 | after 1 s | The oldest call waited 35 s of its 50. |

My wrong guess was that the backlog consists of refused calls. An engine that is short of CPU just reads its socket slowly, so most of it lay in the client's own buffer, first come, first served.

On a 32-core machine, one run each:

| peak | functions | goodput | calm after | |
| --- | --- | --- | --- | --- |
| 833,000, before the change | 2.5M | 54% | not in 60 s | |
| 353,000, measured while the host was busy | 1.1M | 200% | 2 s | The true peak was over twice that, so this flood was a mild one. |
| 1,018,000 | 3.1M | 94% | 34 s | The backlog drained at about 70,000 steps/s, and new appends had a p99 of 50 to 320 ms meanwhile. |

So goodput is mended, and calm isn't. I didn't find whether the window or the calls that go anyway keep the last run's p99 up. The engines' memory went from 222 to 563 MB there.

## The rules, and why
- **A count alone can't tell a flood from a dead shard,** whose calls are in flight but in nobody's way. So the bound holds only while answers are slow.
- **The line has a window, which grows while its answers are quick.** A fixed number would starve a loader that is far away, or keep many clients' cluster busy. A share of the answers dies out when there are no new calls.
  With none in flight the window ignores delay, since the backlog is then all the work there is.
- **A call goes anyway at about half of its time.** Otherwise a loader that keeps 200,000 calls pending would starve its oldest for good. The price is that its longest call takes seconds, where all took 0.4 s (computed).

## What it doesn't do
- With 600 engines on 77 machines, 11M functions are only 18,000 for each session. Neither the client's bound nor the engine's is reached, and the calls wait for credit in order.
  Goodput was 89% of the peak, and p99 was still 870 ms after 10 s (measured, one run). It would take the newest first in the engine's lines too.
- Credits still have a floor for each engine and shard, so they can't bound a large cluster. A higher floor for hot shards wasn't needed: the hot tag's append p99 on those machines is now 49 ms, where it was 612.
  Some of that 612 may have been the scenario's, which sent a few appends through a paused engine. What cured the rest wasn't separated.
- A fetch that a relay merges keeps its price of 1/64. Nothing else was tried at 72 racks.
- The Python and TypeScript clients retry as before.

## Memory
An engine now frees the slots that a flood has left, and calls `malloc_trim`. With one loop it went from 35 MB to 44, where it had gone from 31 to 68. With two it went from 36 to 70, of which the allocator
held about 20 MB free. Setting its trim threshold would also fix its threshold for `mmap`, on every role's hot path, so that was left.
Storage's growth is in its caches, which a flood fills sooner than calm does. They are bounded, and never shrink.
