# A condition held on a tag that was just forgotten

**Found by.** A model.

**How it showed.** The primary admitted an append with `if_last=N`. A forgetting that took N was ordered before the append's cut, and the append still succeeded.

**Cause.** Conditions are judged by the primary, and forgettings were ordered without it.

**Fix.** The leader [announces a forgetting](../../../docs/protocol/holds.md#forgetting-and-conditions), and orders it once no primary has a pending condition that it would reach. That needs cluster version 2.

| option | verdict |
| --- | --- |
| Begin a new epoch of every shard with each forgetting. | It was built, and ended the race. But with `retention.forget_age` a forgetting comes every 2 s or sooner, so a shard whose syncs took longer would order nothing (reasoned). |
| Let the ID point stand for the announcement. | Past 4,096 forgettings the next may wait for ever, and the conditions would be held back as long. |
| Always order the trim first. | That was built. With a window of zero, a reader that waited for its tag to be new got `trimmed` for a moment, and the case `seen-trim-refuses-a-new-append` failed. |
| Wait for all of a shard's pending entries. | A slow shard would lose its epoch though it had no such condition. |

**Cost.** A forgetting takes one more entry and one more round trip. While a shard is silent it takes a second, and conditions on the tags that it takes wait as long. A primary notes each condition in a short queue.

**Test.** `ComingForgetting*`, and the case of this name. `Trimming.ForgettingDoesNotTurnAnAdmittedAppendIntoAConflict` expected such an append to succeed. As `TrimmingAtVersion`, it still does at version 1, and expects a conflict and no record at version 2.
A backup can now fall between the request for a forgetting and its entry, so the model of `RandomBackups` expects the restored cluster to finish exactly that forgetting.
