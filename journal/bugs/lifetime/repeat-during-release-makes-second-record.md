# A repeat during a release made a second record

**Found by** a model testing records' lifetimes. An earlier reading had seen a narrower form, and the contract had been narrowed for it.

**How it showed.** A release was admitted and waited for paused followers. A trim passed the held record, a repeat of its append began, and a strong read still gave the record. The repeat then got a new number.

**Cause.** An append is refused if its date is no later than that of a command which took its ID's record. The command's date was the trim point at which the primary admitted it. But it takes effect at its cut, and a trim may come between.

**Fix.** A command now also files a `Taking`, dated by the trim point at its cut. The metalog keeps trim points only for records, so it takes that of the shard's next record, or else the present one. Both are no lower than the true one.
The command's own posting stays where it was: moved to a later point, it could pass a later hold, and [collide again](second-release-brings-back-trimmed-records.md). The sentence that allowed this is gone from the contract.

**Cost.** One more posting for each command. A replica that settles a command late, as after a restart, may date it by a later trim if its shard has had no record since. It then refuses the given-up IDs for one more trim, which is the safe side.

**Test.** `Releases.ARepeatThatBeginsWhileTheReleaseIsUnderWayMakesNoSecondRecord` in `tests/sim/stories/releases_test.cc`.
