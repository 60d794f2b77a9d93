# A storage node that was just added kept one or two sequencers from leading

**Found by:** Three models acting as testers.

**How it showed:** The sequencers restarted between `member add` and the new node's first start. The cluster then served nothing until `member excuse`, though all nodes ran.

**Cause:** Such an election needs [every storage loop's consent](../../consent-of-all.md), and an empty disk gave none once the log had a record.

**Fix:** An empty loop consents if the candidate's metalog has neither registered a boot of it nor given it a replica. Its disk is then as it was when that metalog was the newest, so an old sequencer still needs all its storage nodes as they once were.
The node must answer. A silent one may have joined later and seen a newer metalog, so it still needs an excuse. So does one that was registered and then killed before it had saved anything.

**Test:** The case of this name, and `OneSequencer.ANodeThatWasAddedAndNeverUsedConsentsWithItsEmptyDisk`, which also checks that the same node gives no consent if it is emptied later. `OneSequencer.ANodeThatHasRegisteredButSavedNothingIsExpectedToNeedAnExcuse` shows what is left.
