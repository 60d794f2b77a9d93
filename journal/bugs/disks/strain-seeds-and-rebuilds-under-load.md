# The failing seeds of `Strain`, and rebuilds under load

**Found by.** [the search for collapses](../../searching-for-collapses.md), whose seeds 50111, 50145, 50438, 50824 and 40110 failed. The question was whether any is a state that doesn't recover.

**How it showed.** Three of the five pass today, and 50111 and 50438 fail as before. The 401 seeds from 60000 on all pass.

**Cause.** In both, a node with 15 or 20 primaries is down for 100 ms. It must be steady for 2 s, and then gets them back at ten a second, while its peers are nearly full. The story measures 2.6 s after the fault, during those moves.
Given 6 s more in a private build, the p99 is back at calm's about 3.5 and 4 s after the fault, and stays there. 50145 and 50824 stay calm for that long too.

**Fix.** The time to give primaries back grew with their number. Now one moves for each twelve shards of the cluster, and at most eight, in each tenth of a second. Both seeds pass, with the story unchanged.
The 2 s stay, since they keep primaries off a node that flaps.

**Cost.** More shards pause for their move at the same moment (reasoned). Clusters of under 24 shards are as before.

**Also tried,** on real processes on four cores of a busy machine, with `bench/machine/strain.py` and a peak of 193,000 steps a second. Each is one run.

| trouble | result |
| --- | --- |
| three times the peak for 15 s, at 70% otherwise | The backlog was gone 8 s after it. |
| a node wiped at 70%, with 8 s of the log kept | It was whole 6 s after the fault, under load. |
| the same at 85%, with 2 s kept | whole after 4 s |
| the same at 70%, with no trims | whole after 18 s |
| the same with 200 shards and holds, at over four times their peak | whole after 20 s |

So every rebuild ended under its load. Two floods did not end by themselves: [one with holds](../lifetime/flood-with-holds-never-ends.md), which is fixed, and [one with small caches](../quotas/flood-leaves-small-caches-on-the-disk.md).
The rebuild that outlasted its load on many machines ([Performance](../../../docs/performance.md)) couldn't be tried on one.

**Test.** `ManyPrimaries.GoBackSoonToANodeThatHasRestarted`, and `METALOG_SEEDS=50111,1 sim_stories_test --gtest_filter='Seeds/Strain*'`
