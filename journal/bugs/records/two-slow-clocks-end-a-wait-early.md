# Two functions' slow clocks end a wait early

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** "Deadlines go by the log's clock: a signal is in time if the log had it by then" (docs/workflows.md). Safety never depends on a clock.

**Harm.** The cluster's clocks are right. A wait of 4 minutes begins on a host that is 5 minutes behind. Another branch's signal wakes the workflow on a host that is 5 s behind. The wait times out within a second of its start, for good, and the payment's signal is never taken. Every time, with asyncio and TypeScript. It passes if the second clock is right. By reading, sleeps do the same, a timer is early by up to the difference of the two clocks, and one wrong clock is enough while the log is over 2 s ahead.

**Cause.** `clients/python/src/metalog/workflow/_timer.py:84` and `clients/typescript/src/workflow/timer.ts:86` take a log that is 2 s ahead of this host for one that has left an outage out. They then compare this host's clock with an end that another host's clock gave, and append the alarm.

**Previous release.** Wrong too, at a4a6fed with asyncio. TypeScript wasn't run there.

**Fix.** Only the log's time ends a timer. The SDKs no longer write `until_wall`, and the dispatcher still honours it for earlier ones.

**Cost.** While the log's time is ahead of the sequencers' clocks, an outage doesn't count toward a timer. It then ends late, by no more than the manual allows (reasoned).

**Test.** `test_slow_clocks_dont_end_a_sleep` and its twin for Node, and the case of this name. They replace two tests that asked for the early end, whose scene is this very bug to the run.
