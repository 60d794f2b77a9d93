# A sequencer with a hung disk counted as healthy

**Found by:** a model testing the sequencers and relays.

**How it showed:** After 10 s of a hung disk, `status --check` passed and the other follower was `SAFE TO STOP`. Stopping that one stopped all
appends.

**Cause:** A voter counted as working if it answered heartbeats.

**Fix:** It must also [sync](../ordering/leader-keeps-the-lead-with-a-useless-quorum.md). `status`, `/healthz` and the member commands all go by that.

**Cost:** None (reasoned).

**Test:** `AHungDisk.MakesItsSequencerUnhealthyAndNoOtherSafeToStop` in tests/sequencer/working_test.cc.
