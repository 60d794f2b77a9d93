# After a short stall, `take` found no job in a queue that had one

**Found by.** A model acting as a tester.

**How it showed.** A client with two endpoints got an empty list, or the newer of two jobs, after a stall of 1.5 s.

**Cause.** The first attempt timed out while its lease was being written. The second found the job leased, and the first engine gave it back only afterwards.

**Fix.** A lease has a mark of its call, and a later attempt of that call takes it over. See [the decision](../../attempts-on-a-slow-log.md).

**Cost.** One lookup for each leased job in a round that has takers.

**Test.** `SlowLog.ATakeGetsTheJobThatItsEarlierAttemptsHaveLeased` and `SlowLog.NoStrayAttemptOrOtherCallTakesAJobFromItsConsumer`.
