# Unread lists of partitions swelled an engine

**Found by:** a model testing tokens and limits.

**How it showed:** With 200 shards, 30 connections each sent 15,000 `ListPartitions` requests and read nothing. An engine with `engine.memory` at 256
MiB reached 1.1 GiB.

**Cause:** That answer, and those of `ListErasures` and `ListHeld`, were sent with none of the checks that pages get.

**Fix:** All three are admitted, and count against the turn's pages and the connection's unread answers. Past those they are refused as `overloaded`.
The engine of the case reached 245 MiB (measured once).

**Cost:** None (reasoned).

**Test:** The case itself, tests/cases/scripts/quotas/unread-answers-swell-engines.py, whose verdict goes by memory alone. It covers `ListPartitions`.
`UnreadAnswers.Lists*` in tests/sim/stories/unread_answers_test.cc cover the other two.
