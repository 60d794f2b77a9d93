# Bugs found by acting as an operator

`tests/operations` does an operator's tasks on real processes under a recorded load, and checks the history afterwards.

| what | how it showed | cause | fix |
| --- | --- | --- | --- |
| Replacing a dead storage node hung for `rebuild_after`. | The test passed, but took 61 s where the live replacements took 2 s. | `replace` adds the new node first, and the addition waited until every replica was healthy, the dead node's too. | An addition no longer waits for replicas that are down. The test now sets `rebuild_after` to a day, so it would hang. |
| No metric said that shards take no appends. | Writing the alerts: with two of three storage nodes down, the sequencers, the engines and the third are all healthy. | | `metalog_shards_stalled`. |

A wrong guess: that `metalog host` couldn't restart a node after an upgrade had replaced its binary. It could. The test stays.

One run by hand, with TLS and tokens, four `metalog host` processes on one busy machine and 10,000 steps/s (measured):
three hosts were restarted in turn with SIGTERM, and no append took over 80 ms. Replacing a storage node with 16 replicas and
about 70 MB took 8 s, and the slowest operation then took 195 ms. No operation failed, and no answer was wrong.
