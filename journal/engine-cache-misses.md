# An engine's time goes on cache misses

## The problem
The budget for an engine is about 2.5 µs a step. The first run took 11.6 µs (measured with `metalog bench`, 2
engines, on a 32-core VM that other work kept at a load of 25 to 45). The request path allocated nothing, yet
`perf` put a third of the time on the first touch of an index entry, a cached record or a request's slot.

## What was tried
Engine CPU a step with 2,000 functions, measured under the same noise. Repeats differ by 30%.

| change | µs a step |
| --- | --- |
| none | 11.4 |
| prefetching, and early answers kept in the index (a77bc49) | 7.9, 8.3, 9.3, 10.8 |
| that, with huge pages for the heap | 8.2, 11.7 |
| that, with an index of 4 MiB and not 64 | 7.2, 9.5 |

The guess was that page walks dominate, but huge pages changed nothing that could be seen. The small index
saved about a microsecond in both pairs of runs, and cost 5% more fetches. These runs can't settle its size.

## What was chosen
- Small messages are handled in groups of 16, after a prefetch of the slot or index entry that each needs.
- Whether to fetch is decided from the 64-byte entry alone, without touching its records.
- An answer that beats its fence goes straight into the index, and the read takes it from there. Before, it was
  copied to the request's own buffer first.

## Left on the table
A step makes about 1.3 fetches. One is unavoidable when steps run on random engines. Most of the rest should be
a "latest" followed by "what is new", since the first answer doesn't say where the tag's previous record is.
A replica that has that number in memory could send it along.

## Measuring in pairs
Two runs of one build on one virtual machine differ by up to 40%, which hides any single change. So one cluster now runs both builds at once: one engine and one storage node are restarted with the
new program, and each loop's CPU is read from `/proc`. Two copies of one build then differ by 1 to 3%. These are measured, with 2 engines, 3 storage nodes and 6,000 functions on 8 cores, once on each of three machines.

| change, each on top of the last | an engine's user time |
| --- | --- |
| its loop pinned to a core | −8 to −9%, and −5% with the kernel's time. Nothing for storage. Dropped: that is 2% of a step, and a pinned loop can't leave a core that a function is using. |
| own appends aren't cached | −7 to −14% |
| slots in chunks, handed out in the order of their addresses, with clients' lists beside them | −13 to −18% |
| decoding flattened into one function for each message | −5 to −6% |
| a read's cache entry and an append's buffer are prefetched | −10 to +2% |

The free list gave the slot that was released last, on the guess that it would be warm. It wasn't: a turn streams more through the cache than that holds, and the order of reuse soon became random.
