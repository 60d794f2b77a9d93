# With holds and many shards, a flood never ended

**Found by.** a model trying floods and rebuilds on four cores, by offering too much by mistake.

**How it showed.** 200 shards with holds and a trim of all but 2 s carried half their peak, about 11,000 steps a second. After 15 s of three times the peak they made 4,000 to 9,000, still 70 s later, and appends waited for a minute.
That happened in four of five runs. The fifth was on a quieter machine.

**Cause.** Each shard's pass over its held tags asks for a checkpoint of the index, and so does each trim, so a loop wrote seven small runs a second. Merges run at a lower priority than the loop, and got too little of a busy core.
`index_files` passed 230 and rose with each checkpoint. Every lookup and every checkpoint takes time for each run, so the loop stayed busy, and the merges stayed behind.

**Fix.** While the index has 16 runs more than when no merge was due, checkpoints that can wait are 2 s apart. Those for memory, for the log's length and on a full disk don't wait. The same flood now leaves 42 files, and
its backlog is gone 17 s after it. It ended in three of three runs.

**Cost.** Reasoned: while merges lag, a trim frees its room and a purge ends a few seconds later, and listing markers walks more of the memory.

**Tried in vain.** Spacing only the checkpoints that trims ask for left 153 files, and a p99 of seconds.

**Test.** `IndexUnderLoad.CheckpointsThatCanWaitDoNotOutrunTheMerges` in tests/index/cost_test.cc, which has 27 files at most with the fix and 83 without. The case depends on speed.
