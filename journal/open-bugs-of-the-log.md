# Bugs of the log that are still open

These were thought through, and nothing here was built or measured.

## The simulator
Random runs don't yet aim kills of all nodes, or ENOSPC, at the steps of a move. Only stories do.

## A distant storage node is never steady
Seed 8002907 stalls at de9145e5 (simulated). Its relays form a chain of 17, so an entry takes about 40 ms to reach storage, a report waits up to 40 ms, and it takes 40 ms to come back.
`Progress::contact` calls a loop live only within 100 ms of the first commit that it hasn't reported, and each lapse resets `steady_since`. A node with no replicas then gets none, while `Mover::settled`, which asks for no steadiness, keeps `member add` waiting.
A lapse in which the loop is still heard probably shouldn't count for placement. Failover uses the same field, so it would need its own.

## A loss of everything since a founding or a restore
An election asks no witness if the sequencers have lost the first panel of a new or restored cluster, since that looks just like its first start. Storage nodes that had been registered then halt.
A shard whose nodes had all never been up could go on, and give numbers out again. Only a first start that waits for all storage would prevent that. This is from reading, and no run has shown it.

## A trim while all storage is down
Seed 9071841 at 8a1c09a9 was the only failure of 100,000 (from 9000000). The closing audit cuts the power of one shard's replicas and then insists on a trim. That shard was being moved, so its replicas were all five storage nodes. The leader passed the lead on, and no successor can lead without witnesses, so the trim timed out. All went on once the nodes were back.
It is beyond f, and no answer was wrong. The audit wasn't changed, so another seed can fail in this way. A leader that hears no storage at all could keep the lead, but that is untried.
