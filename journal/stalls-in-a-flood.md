# Why floods caused failovers, and why a quiet tenant still waited

Both were left over from [the new admission](admission.md). Figures are measured on three cores of a busy machine, with data in memory, unless they say simulated.

## The failovers were a priority inversion
The scene is nine nodes on one core, and 70 clients of 0.3.0 that offer three times the peak for 20 s.

**The first guess was wrong, or at most half of it.** It was that all storage loops starve by turns, so that at any moment one has just been heard, and the leader's patience stays at its floor.
But at a real failover, one loop had been silent for 154 ms while the others' delays were 15 ms. Sampling the kernel stacks of the loops' threads showed them asleep on a futex.
Background jobs run at a lower priority, and a loop could wait for one in two places:

| build | waits of a loop over 40 ms | failovers |
| --- | --- | --- |
| before | about 30, and 22 | 6, 6, 0 and 0 |
| a mailbox rings after it has unlocked. Ringing had handed the core to the loop, which then needed the lock. | 9 | 15 |
| workers are woken by a semaphore. Signalling glibc's condition variable can wait for a thread that was woken earlier. | 0, 0 and 0 | 0, 0 and 0 |

The first guess is real in the simulator, where it moved six primaries, and in the middle row all three loops did have repeated delays of 36 to 60 ms. So patience now also counts the delays that most loops have had repeatedly in the last second. The table is without that.

## A quiet tenant waits for turns
An append takes about five turns of several loops, and a flood makes each as long as the marks tolerate. Serving a quiet tenant first within a turn would gain nothing, since answers leave at the turn's end. So a flooded loop now keeps its turns short, and the flood's excess waits in a line of its own.

One storage loop has a core, and 20,000 functions flood it with links. The quiet tenant makes 2,000 steps a second through its own engine, and in calm its appends have a median of 0.3 ms and a p99 of 4.2. Each row is one run, and the first is two.

| a tenant's requests in a turn | turn, ms | quiet append: median, p99 | the flood's steps a second |
| --- | --- | --- | --- |
| all | 4.0, 4.3 | 22 and 30; 178 and 129 | 49k, 52k |
| 32, or 1/16 of its line | 0.62 | 2.2; 11.5 | 50k |
| **32, or 1/32** | 0.29 | 1.2; 10.0 | 51k |
| 16, or 1/32 | 0.27 | 1.4; 10.2 | 45k |
| 16, or 1/64 | 0.15 | 0.8; 8.8 | 44k |

That is 2.4 times the calm p99, where the target is 2. Lowering the tolerated queue was not tried: on a shared core it would cut a large tenant's credit for delays that it didn't cause, while a line leaves no core idle.
The cost in a large cluster, where a turn has more overhead, isn't measured.

## Two stories that proved little (simulated)
- The quiet tenant of `Floods` passed with fair marks off, because the least credit was enough for its load. With larger records its p99 is 45 to 48 ms, and 174 to 500 without them.
  Beside a flood of links, that larger load exceeds the story's 150 ms in 2 of 24 seeds. A guess was that links counted for no tenant. They now carry theirs, and it is still 2 of 24. So that story keeps its small records, and still passes without fair marks.
- In `RoomyTenants`, 3 of 120 seeds let up to 787 of a flood's appends overtake the quiet tenant's, with a limit of 500. With the line, the most in 300 seeds is 302.

## Slow disks
Nine nodes on two cores carry 5,000 steps a second, and each write of one node is delayed. The append p99 from 3 s on was 14.5 ms with 20 ms at a storage node, 12.2 with 300 ms there, 13.6 with 20 ms at the leader, and 17.0 at a follower.
With that storage node dead it was 14.2, and in calm 24, so the machine's noise exceeds any effect. The kernel here can't delay packets, so a storage link with a round trip of 8 ms, which is within the margin of 10, wasn't tried again.

## TLS sessions still aren't resumed
| CPU of a handshake, ms, with OpenSSL 3.0 and X25519 | client | server |
| --- | --- | --- |
| full | 1.03 | 0.54 |
| full, with a ticket | 1.05 | 0.60 |
| resumed, with a new ticket | 0.50 | 0.52 |

A storm is limited by the engines, and they would gain nothing. 3,000 cold clients made no needless connection and cost the engines 2.7 s of CPU in all. They took 6.5 s, in which their generator used 6.3 s of CPU.
5,000 clients were connected 7.6 and 8.5 s after a restart, for 4.3 s of the engines' CPU and 8.3 s of the generator's. So three cores can't judge the targets of 3 and 5 s.
