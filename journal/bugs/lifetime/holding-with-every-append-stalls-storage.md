# Holding with every append stalled a storage loop

**Found by** a model testing records' lifetimes.

**How it showed.** Once a trim had reached the tag, 2,000 appends with `hold` took 0.05 s at first, and 5.5 s after 60,000. Other tags waited up to 1.5 s, and the shard went through 60 epochs in a minute.

**Cause.** Each append replayed all of the tag's holds since the last pass.

**Fix.** Of several holds with no release between, only the first and the newest matter. For a tag with 64 changes or more, a replica remembers those, and asks the index only for newer ones. It forgets them at each pass, and keeps at most 1,024 such tags.

A tag that is held and released by turns, or calls `release --before` all the time, still replays those, once for each call that needs its hold.

**Cost.** None seen. The last 2,000 of 100,000 appends took 0.07 s (measured, one run).

**Test.** `Holds.OneWithEveryAppendDoesNotReplayTheEarlierOnes` in `tests/work/stalls_test.cc` counts the index's reads, and fails if no tag counts as busy. The case of this name times the last rounds against the first.
`Releases.ATagThatHoldsWithEveryAppendIsReleasedLikeAnyOther` in `tests/sim/stories/releases_test.cc` checks that nothing which matters is dropped.
