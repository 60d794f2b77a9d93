# Sequencers that were left running halted a restored storage node

**Found by:** A model that read [the rule for such sequencers](../../panel-of-witnesses.md#sequencers-that-outlive-a-restore).

**How it showed:** A restored node couldn't reach its sequencers for 3 s, and gave in to an old one that dialled it. That one's history halted it, until an operator started it again.

**Cause:** A halt says that the sequencers of the node's own file are wrong, but this one wasn't where the file has it.

**Fix:** While such a stranger is connected, a halt only ends the boot. The next one dials its own sequencers first, and repeats every check. So the node serves again once it can reach them.

**Cost:** A node whose file is out of date, and which has another reason to halt, logs that reason every few seconds in place of exiting.

**Test:** `SequencerOfAnEarlierLife.IsHeardInTheEndIfItsNamesakeCannotBeReachedButHaltsNobody`, which fails without the fix.
