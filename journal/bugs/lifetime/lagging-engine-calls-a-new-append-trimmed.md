# An engine that lagged called a new append `trimmed`

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** While an engine was cut off, a tag's releasing record was trimmed. A call with an unused ID then began at that engine, and failed with `trimmed`, `unknown` and no `retry`.

**Cause.** Its date was from before the trim, so the primary refused it as too old: it might repeat a held record whose ID is gone. The engine had sent several copies, and its stale tail lay below the trim point. So it feared that one of them had made a record that was trimmed.

**Fix.** The primary still knows every ID from the date on, and so that no copy has made a record. It now says that, and the engine answers `not_applied` with `retry`, on which the clients begin again. If the primary does know the ID from the released records, it says `trimmed` for good, where the clients used to begin again and make a second record.

An engine also gives a date only after a fence. One that has lost the sequencers fences before it sends an append, and takes its bound on the tail from that.

**Cost.** A new status between nodes. An engine without sequencers no longer sends appends ahead, which it couldn't have acknowledged anyway.

**Tried in vain.** The fence alone can't do it: an engine needs about a second to notice that it is cut off.

**Test.** The story `Dates.ANewIdIsTakenThoughItsTagWasReleasedAndTrimmedMeanwhile`, and its two neighbours.
