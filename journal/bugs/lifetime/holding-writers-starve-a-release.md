# Writers that hold could starve a release

**Found by** a model testing the core, as a lead.

**How it showed.** `release --before` slowed from 3 ms to 340 ms while writers appended with `hold`. A story then showed it waiting for as long as they went on.

**Cause.** A release without a record waits until its tag has no change of its hold on its way, and a busy writer always has one.

**Fix.** The tag's new records wait for it, [as they do for a whole release](release-misses-a-record-from-another-shard.md).

**Cost.** Those records wait for one more cut.

**Test.** `Releases.WritersThatHoldCannotStarveAGiveUp` in `tests/sim/stories/releases_test.cc`. It wasn't shown to time out on real processes.
