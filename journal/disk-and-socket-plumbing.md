# io_uring or threads, and Unix sockets or TCP

## The problem
Profiles put much of every role's time in the kernel. A durable write can go through io_uring or a thread that
blocks. Nodes of one machine can skip the TCP stack. On a busy machine neither choice had shown a difference.

## Measured
At 42161db, with `--set cluster.disk=threads` and `--set cluster.local_transport=unix`, in the same runs as
[the cuts](cut-timing.md). Medians of three, with ranges. CPU is µs a step for sequencers + storage + engines.

| | io_uring and TCP | threads and TCP | io_uring and Unix sockets |
| --- | --- | --- | --- |
| 200 steps/s: append p50, ms | 1.57 (1.39–1.64) | 1.62 (1.49–1.88) | 1.28 (1.26–1.38) |
| read p50, ms | 0.27 (0.24–0.28) | 0.24 (0.24–0.30) | 0.21 (0.19–0.21) |
| 100,000 steps/s: CPU | 11.3 + 56.2 + 23.6 | 15.1 + 57.0 + 23.4 | 8.8 + 50.8 + 18.6 |
| 8,000 functions: 1,000 steps/s | 553 (531–562) | 520 (497–524) | 569 (563–584) |
| CPU | 1.8 + 14.8 + 9.1 | 2.5 + 16.8 + 9.6 | 1.3 + 12.5 + 7.3 |
| a connection for each of 1,000 functions: 1,000 steps/s | 86 (85–88) | | 100 (86–101) |
| CPU | 12.1 + 72.5 + 73.8 | | 9.3 + 62.0 + 47.2 |

## What was chosen
**io_uring.** Threads cost 12% more CPU at peak, and the sequencers, whose writes are small and many, 35 to 40% more.
The setting is gone, but the threads stay: most containers refuse io_uring.

**Both transports stay.** Unix sockets saved 18% of the CPU at peak and a fifth of the idle latency, in every run, where
[an earlier series](pacing-turns.md) on a busy machine had seen nothing. TCP is needed between machines. It remains the
default on one machine too, so that firewall rules and traffic shaping reach a local cluster as they would a real one.

Shared memory between a function and its engine wasn't built.
