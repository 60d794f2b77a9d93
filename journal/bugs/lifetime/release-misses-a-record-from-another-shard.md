# A release missed a record that was on its way in another shard

**Found by** a model testing the core, whose driver looked for a legal order of overlapping calls.

**How it showed.** A release overlapped an append on another shard that had the released tag as a further tag. A strong read gave the old record and the new one. When the release returned, with no further trim, the old one was gone.
After an earlier `trim --forget`, the tag read as if the new record were its whole history.

**Cause.** A release without a record names the tag's last record as of the ruling. It waited for pending records only of its own shard, and only if that last record was already trimmed.

**Fix.** It now waits until the tag has no pending record and no undecided link. So that a busy tag can't starve it, the tag's new records and links wait for it, for at most half of each second. Safety doesn't depend on that time.

**Cost.** A release of a busy tag takes one or two more cuts, and holds the tag's appends up for as long. While the home of one of its open links is down, a release waits, as a condition does, and the tag's appends take up to 0.5 s longer meanwhile.

**Tried in vain**, on paper. Waiting only for what was on its way at the arrival needs no holding back. But the next record is on its way by then, and a trim to the tail opens the same race.

**Test.** `Releases.OneWaitsForARecordThatIsOnItsWayInAnotherShard` in `tests/sim/stories/releases_test.cc`, and the case of this name. `ABusyTagCannotStarveItsRelease` guards the wait.
