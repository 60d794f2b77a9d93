# A stall of a second handed a node's name to a twin

**Found by.** `operations.identity` under `tools/stress.py`, where a twin wasn't refused in one run of ten.

**How it showed.** A model then stopped one process for 3 s in each of 14 scenes, while a twin started with an empty folder. In the three in which a sequencer or a storage node was stopped just as its own twin began, the true node halted for good.
The storage node's twin ran on, at an address that nobody dials. The sequencers' twins halted too, so neither process was left (measured, once each).

**Cause.** A peer asks the incumbent whether it still runs, and gave up after one second. That had been taken for [the price of a quick restart](stalled-node-admits-a-twin.md). But a restart doesn't pay it:
a dead process closes its connections, and TCP gives up on a dead host a second after the question. The wait runs out only for a process that is still there.

**Fix.** The wait is ten seconds. All 14 scenes now keep the true node.

**Cost.** Starting a node elsewhere while its old process is frozen, and not killed, takes ten seconds in place of one.

**What remains.** A longer stall still loses the name. The only sequencer's twin waits 3 s for an answer, as before.

**Test.** `NameCheck.AStallIsNotTakenForTheIncumbentsSilence` has the new wait, and fails with the old.
