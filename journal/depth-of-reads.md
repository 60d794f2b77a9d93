# How many reads the log has in flight

## The problem
A write waits behind the reads that the disk already has. So a log that was writing had at most 12 reads in flight. A deep log always writes, and its cold reads and fills of pages then got about half of what the disk can do.

## Options
| depth | result (measured) |
| --- | --- |
| 12 | 2,746 and 2,620 steps/s, with a read p99 of 1.7 and 1.8 s. The disk did 58,000 reads a second. |
| 128, on a prototype without pages | It did 1.6 to 1.7 times the steps, and the appends' p99 more than doubled. |
| **12 to 128, by the writes' latency** | 13,640 and 15,763 steps/s, with a read p99 of 0.8 and 0.5 s. The disk did 107,000 and 109,000 reads a second. |

The depth grows by four after each eight writes in which it held reads back. It halves while writes take twice as long as they do at a depth of 12, and half a millisecond more.

The first and last rows ran by turns, on six cores of a quiet 32-core virtual machine:

```sh
taskset -c 0-5 bench/deep/run.py --only closed --seconds 8 --live 120000
```

Those are the first seconds after an ageing without reads, when pages are still being filled, so the gain overstates a steady log's. A step took 21 to 22 reads at a depth of 12, and 7 to 8 afterwards.

## What it costs
In that closed loop the appends' median rose from 9 to 34 ms, and their p99 from 20 to 23 ms to 48 to 50, at five times the rate and with the busiest loop at 100%. A log that doesn't wait for reads keeps the depth of 12.
