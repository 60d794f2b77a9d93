# Refilling a full loop

## The problem
Two bugs had one cause: a loop's shards share its segments. [A new node freed nothing on full ones](bugs/disks/new-node-does-not-relieve-full-disks.md), and
[a full replica that lagged freed nothing after a trim](bugs/lifetime/lagging-full-replica-with-holds-frees-nothing.md). Restarting single shards [had failed](bugs/ordering/fresh-start-is-pinned-by-a-shard-that-stays.md), since the others pinned the room.
Compacting segments needs a new format, and room to work in. Emptying the folder by hand cured both cases, so the loop now does that itself.

## The design
1. A full loop estimates what a new copy would take, and reports whether that leaves a tenth of its room free.
2. Once no replica is moving or copying, the leader tells such loops to go ahead, but never two that share a shard.
3. The loop falls silent, and waits for [f+1 full copies](destroying-nothing.md) of each shard. Without them it serves again after ten seconds. Safety rests on this step alone.

The loops could have chosen their own moments. But nodes fill together, and three replicas that stop at once would stall reads.

The first design had the leader remember that a loop refills once for each trim or move. That isn't needed: after a refill the loop has no dead bytes, so its estimate says no until a further tenth has died.

## The estimate
It counts the loop's own batches from where its *peers'* logs begin. Counting from the trim point would be wrong while the peers are still passing that trim: the refill would copy the trimmed records again, and fill the disk as before.

The entries that a laggard lacks are taken to be as large as its own. Asking the peers for exact sizes would make healthy loops load every segment's table. If the guess is too low, the loop ends up full and lagging again. If it is too high,
the loop waits for a further trim, as it used to.

An ordinary trim also leaves dead bytes for a moment, while some shards have passed it and others haven't. So the estimate must hold for five seconds in which nothing is freed, and a second more for each GiB.
That is a guess at a wait which is short beside the refill.

## Results
Measured once each, on a busy machine: with three full nodes of 48 MiB, all three had emptied their folders 6 s after `member add` ended, and then held 34 MiB each. The laggard's case passes also with `--held 5 --kept 330`, which beat the earlier fix.

The first case went on failing although every disk had room. Its helper retried one request ID with new random data each time, so once an early attempt had landed, no retry could succeed.

## What a second reader found
That case appends one record at a time, so its disks fill at the same record. With a hundred appends in flight, one disk filled first and lagged. Moves for balance left out every shard with an unhealthy replica,
so `member add` returned at once, and 40 s later the new node had nothing and no shard took appends (measured, in one run of three). `rebuild_after` helped little, and after 200 s the old nodes were still full (simulated).

Now a full laggard hands replicas to any node that has fewer, and is the one that goes. All four nodes have room after about 16 s (simulated). Dropping `rebuild_after` for such replicas was rejected on paper:
the new node would take all of the laggard's shards, and be full in its turn.
The next real run stuck in another way: an old node freed a little, was given a replica, and filled. That unfinished move held up all others, and those held up the refills. So such a move now holds up nothing.

Refills on real processes lost no record, held record, link or marker when a peer's disk was wiped, all nodes were killed, or each sequencer was paused at that moment (one run each).
The count of copies at first rested on a loop's silence. Reading showed the flaw, and the story `LateReportsOfALoopThatDiedWithItsPermitLetNoSecondOneGo` confirmed it: if a loop died right after its check, its boot stayed registered, so its late reports made it healthy again, and a second loop emptied itself too.
Now a check begins by registering a boot that has reported no shard, and counts only answers from after that entry. The metalog orders those registrations, so the second loop always sees the first as gone, even through a deposed leader, and no clock is involved.
A new kind of entry would have done the same, but a registration already voids reports everywhere, also for the removal of replicas.
