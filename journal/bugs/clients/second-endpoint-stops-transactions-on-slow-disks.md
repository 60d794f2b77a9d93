# A second endpoint kept transactions from ever committing on slow disks

**Found by.** A model acting as a tester.

**How it showed.** With syncs of 0.6 s, one uncontended transaction ran its function a dozen times, and failed after 40 s.

**Cause.** A commit's first attempt gets a second. The engine made the offers, found that the call had ended, and aborted. The offers had changed the keys, so the next attempt got `conflict`, and the next turn's commit again had a second.

**Fix.** A commit that has begun to write goes on, and its timeout says `unknown`. A writer that meets its offers waits in proportion to the log's speed before it aborts them. The clients' attempts also grow past four seconds. See [the decision](../../attempts-on-a-slow-log.md).

**Cost.** A commit that times out during its offers says `unknown` in place of `not_applied`.

**Test.** `SlowLog.ATransactionThatHasMadeItsOffersOutlastsItsAttempt` and `SlowLog.AWriterAbortsOnlyATransactionThatIsSlowerThanTheLog`.
