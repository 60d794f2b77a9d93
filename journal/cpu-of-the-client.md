# The CPU of the client and the generator

## The problem
`metalog bench` took about 4 µs a step, against 1.4 for the generator in `bench/floor`. On one machine that is taken from the cluster, and
the client's share is paid by every C++ user. **We took off about a fifth, and the floor stays far away.**

## How to measure it on a noisy host
Runs by turns differed by a factor of two, and two generators at once on two cores by 30%. What worked was **two generators at once on
the same core**, against one cluster: both meet the same noise, and two copies of one binary agree within 1%. They share that core's cache, and
neither is fully loaded, so the times are higher than a full thread's and only the ratios count. Each has one thread and 3,000 functions, for 2 s.
Instructions are from callgrind, with 500 functions. It has no AVX-512, so it understates the first row.

## What each change gains
All measured, each against the row above it. CPU is user and system time a step, the median of three pairs.

| change | instructions a step | CPU |
| --- | --- | --- |
| before | 13,050 | |
| The data is made eight words at a time. The bytes are the same. | 12,540 | −2% |
| The generator passes over a page once, and hashes a record's tag and ID once. | 11,230 | −6% |
| Requests are built in their slots, which begin at a cache line. The mark comes from the decoded answer. | 10,520 | −4% |
| The client reads the clock once for 16 calls. | 10,490 | −4% |
| It prefetches four answers ahead, in two stages, and not for 16 at once. | 10,510 | −5% |
| It reads 64 KiB at a time and not 512, unless a message is larger. | 10,530 | −7% |
| A session with few calls pending launches each at once. | 10,570 | 0 |

Together they took off 12 to 34% in eleven pairs, with a median of 18%. The gain was least when the cluster was slowest, and waking counted most.
Three pairs each on other paths: an open loop at 60,000 steps/s −7%, `--simple` −11%, records of 200 KB −5%, a connection for each function −3%, one function +1%.

**Instructions were the wrong guide.** Over half of the gain is in rows that save none. With 3,000 functions, the slots, requests and callers' state
don't fit in the core's own cache, and a read of 512 KiB pushed out half of what was there.

**The clock is read after the calls, not before.** Reusing the reading from when the answers arrived is simpler, but a callback that works for
a second and then starts a call would lose that second of its timeout. So calls wait for the 16th, a flush, or the end of the turn. At first every
call waited, and the further round of the loop cost a lone call 3%, and a connection for each function 4%. Hence the last row.

## What didn't pay
Three pairs each.

| | CPU |
| --- | --- |
| Zeroing structs by a call or a vector loop, in place of `rep stos`, which the profile blamed | −2%; −1%. Not worth a flag for one compiler. |
| Removing a stall on an `optional` that the profile gave 2% | +1% |
| Huge pages for the heap, by glibc's tunable. We didn't check that it got them. | 0 |
| Prefetching eight answers ahead; reading 32 KiB | +1%; −1% |

## What is left, and why
- **The generator still reads the clock for each answer**, about 4% of its time. A shared reading would hide from latencies the time that answers wait in the generator.
- **`std::function` stays.** It is the released interface, and a callback of two pointers allocates nothing.
- A step is 3.5 calls, and each is checked, kept for retries, timed and counted by itself. The floor's client does less: it has no retries or timeouts.
  No function but the prefetching, at 10%, has more than 4%. Halving the rest would take an interface of batches, with answers in order (estimated).
