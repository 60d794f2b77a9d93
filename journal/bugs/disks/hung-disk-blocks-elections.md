# One hung disk blocked every election

**Found by:** a model testing the sequencers and relays.

**How it showed:** A follower's disk hung, and the leader paused for half a second. The two sound sequencers elected no one for as long as the disk
hung.

**Cause:** The hung one came first in turn, won the pre-vote, and took the others' votes. It could never count its own, which must be synced, and
began again each time they had restarted their timers.

**Fix:** A sequencer doesn't campaign while a write has been in flight for an election timeout. Nor is one whose disk hangs named as a successor.

**Cost:** None (reasoned).

**Test:** `AHungDisk.WinsNoElectionAgainAndAgain` in tests/sequencer/working_test.cc.
