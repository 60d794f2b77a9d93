# A checkpoint handed a workflow to a removed version

**Found by:** A model that wrote none of the product, with the case `checkpoint-strands-a-workflow-on-a-removed-version`.

**How it showed:** Version 42 was rolled back and removed while an account was in a slow step. Its checkpoint then named 42, and nothing called it again.

**Cause:** The call named the next version when it began, and the run wrote that into any later checkpoint.

**Fix:** That name is only a proposal. The dispatcher draws again when a run hands a round on, and a run hands every round on that begins over a second after its call. See [the design](../../versions.md#when-a-workflow-takes-another-version).

**Cost:** One more call for such a checkpoint of a versioned workflow, and a read of the round if the version isn't the current one.

**Test:** `Versioned.ACheckpointTakesNoVersionThatWasRolledBackOrRemovedDuringItsRun`, and `test_a_checkpoint_takes_the_version_of_its_own_time` in `tests/sdk/test_versions.py`.
