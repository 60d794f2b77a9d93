# A tag that kept giving up records never freed their IDs

**Found by** a model testing records' lifetimes. It was also the commonest breach in a second model's recorded histories: 97 of 121 runs.

**How it showed.** 50 s and 97 trims after a record was given up, a new call with its ID still failed with `trimmed`. The held file kept all those IDs too.

**Cause.** A tag had one date for all that it had given up, and each command raised it. Under a retention it stayed ahead of the trim point for good.

**Fix.** Each command's [`Taking`](repeat-during-release-makes-second-record.md) has its own date, and the floor that it found, which the primary writes into a field that commands didn't use. An ID is refused only if its record lies at or above the floor of a command
that is dated no earlier than the call. A pass drops the IDs below all floors whose dates it still serves. A `--before` is dated by its cut alone, since the records above that trim point are lost to later trims, which have their own rule.

A rebuilt or restarted replica may lack commands that its held file reflects. The file therefore still has the newest date, and such a replica refuses all the file's IDs up to the newest command that it may lack.

**Cost.** None was measured. After a restart, a given-up ID may stay refused until a trim passes the commands from before it.

**Tried in vain**, on paper. Noting how far each command reached, in place of where it began, is unsafe. An end that a later hold undoes reaches the tag's last record and takes nothing, so it would free IDs that a later `--before` then takes.

**Test.** `Releases.TheNextTrimFreesAGivenUpIdThoughOthersAreGivenUpSince` and `TheHeldFileDropsTheIdsOfATagThatKeepsGivingUp` in `tests/sim/stories/releases_test.cc`. `ARebuiltReplicaRefusesAGivenUpIdToo` guards the other side.
