# A shorter window of IDs applied unnoticed

**Found by.** A model acting as a tester.

**How it showed.** Two sequencers had `retention.ids=1h`, and the leader 1 s. A repeat made a second record after 8 s, and `status --check` passed.

**Cause.** The leader went by its own file.

**Fix.** From cluster version 2 on, each sequencer's window is declared in the metalog, as its other retention is. The longest applies, also while its sequencer is down, and `status` reports a difference. It needed an entry of its own, since the declared policy's layout has been released.

**Test.** `Policy.TheLongestWindowOfIdsAppliesUntilItsSequencerIsRemoved`.
