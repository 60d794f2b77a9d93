# Strain on one machine

[Another entry](figures-of-0.3.0.md#under-strain) has the figures. All are measured, in one run each, on a 32-core virtual machine that ran nothing else.

## The generator was the first bottleneck
With the default of 200,000 steps/s for each thread, a stuttering leader's p99 took five seconds to fall from 197 ms to 20, and reads were as late as appends.
I took that for a generator with no room to make up a backlog, and `strain.py` now uses 8 threads. The p99 then fell to 20 in two seconds.

## Wrong answers that weren't
The first flood reported 849 wrong answers. A smaller one, on four cores, showed what kind: appends that had waited for seconds, and were told `trimmed` as the promises
allow. With 8 s of the log kept, trimmed IDs stay for about 2 s. The benchmark now counts them as errors.

## A flood without a cap on functions
Three times the peak of 830,000 steps/s, for 12 s:

| most functions | generator threads | goodput, of the peak | retries | calm again |
| --- | --- | --- | --- | --- |
| 400,000 | 8 | 95% | 15M | after 2 s |
| 2.5M | 8 | 49% | 58M | not in 12 s |
| 2.5M | 14 | 48% | 134M | not in 12 s |

I first suspected the C++ client, which looks through all its operations for those that have expired. A profile on four cores didn't show it, since the benchmark's deadlines are
at the end of the run. More threads made it no better either, and only doubled the retries.

Engines refuse early, as they should, and nothing fails over. But a refused call comes back for ever, so two million waiting functions make millions of refusals a second, and the
generator's threads are all at 99%. Storage reads the disk too, 62,000 times a second, since a shipment's last step is then seconds old. Goodput stays under the calm rate, so the
crowd never shrinks. Which of the two costs more wasn't separated.

What is left to try is a client that holds its refused calls back, and sends one for each answer that it gets. That changes when every client retries, and wasn't begun.

An engine keeps the memory of its fullest moment. That is within its bound, and isn't given back.

## Not done
- Catching up has no pace of its own. Other work's p99 was up to 31 ms, against 9 to 21, in the two seconds in which a killed node came back.
- Warm appends still take twice as long beside cold replays, since the one disk has one queue.
- A leader whose network is cut to 1 Mbit/s loses the lead, but first replaces eight primaries that seem to trail.
- A replica looks at all its undecided links at each cut.
