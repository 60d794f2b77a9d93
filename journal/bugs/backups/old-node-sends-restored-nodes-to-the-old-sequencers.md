# An old node sent restored nodes to the old sequencers

**Found by:** a model that was trying to show another bug of restores, on real processes.

**How it showed:** The restored cluster's sequencer was down, and an old storage node ran on at an address in the new file. After 2 s the restored
storage nodes asked it for the way, followed the old sequencer, and halted. A new engine followed it too.

**Cause:** A node that has lost its sequencers asks storage nodes and relays for theirs, and believed any answer.

**Fix:** The question names the newest entry that the asker has applied, or that its anchor has seen. Only a node whose metalog has that entry answers
with sequencers.

An engine that has just started has seen nothing. To it, an old node looks exactly like one that knows where the sequencers have moved, so it may
still join the old cluster, if its own has no leader then. A client that has seen the restored log gets `restored` there.

**Cost:** 16 bytes in each probe (reasoned).

**Test:** `ALoopThatAsksForTheWayIsNotSentToAnotherHistorysSequencers` in tests/sim/stories/histories_test.cc.
