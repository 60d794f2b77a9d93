# An erasure missed a restart's copy

**Found by.** A model that read [the first fix](../../copies-slices-and-late-schedules.md).

**How it showed.** An erasure succeeded while the copy had the input, if the restart overlapped it, or if the copy had a `new_id` and the original was trimmed. A forgetting also hid a chain of default IDs.

**Cause.** The only pointer to the copy was in the workflow's own tag, and each side looked at the other only before it acted.

**Fix.** Each side now acts first and looks afterwards. A restart lists its copy in a held tag, and then checks that the workflow is unerased. An erasure reads the list again once it is ordered. The list's name ends in the first number that puts it on the workflow's shard, so an ordinary erasure needs no second shard.
A copy that is listed and not there yet may come at any time, so the erasure is refused. A restart that meets an erasure takes the copy's ID with an empty record, which stops any twin.

The first form of this took a trimmed copy for gone, and followed the chain for at most 256 reads. A model acting as tester found the input in the copy's trimmed records on disk, and outran the search with 60 restarts. Now a listed copy counts until it has been erased, so the search never goes past one. Its tombstones or the metalog's list of erasures show that, and once both have gone the copy must be erased again.

**Rejected,** by reasoning.

| way | why not |
| --- | --- |
| Hold the failed workflow. | It keeps all its data past the retention. |
| Release the list when the copy ends. | The copy may be restarted in its turn, and a forgetting then breaks the chain. |
| Give the copy's records the original's home tag. | Both SDKs would skip them, and their IDs are taken there. |
| Let the erasure append a fence to the workflow. | It would have to for every tag, since a workflow can fail and be restarted while the erasure is on its way. |

**Cost.** Each restarted workflow leaves a held tag with two small records. An erasure takes two more reads, and a poll for its purge takes one, so that now needs the tag's shard.

**What remains.** Release 0.5.0 listed nothing. [Finalizing lists its restarts](erasure-misses-an-old-restarts-copy.md).

**Test.** `ErasedRestarts.*` in tests/dispatcher/erased_restarts_test.cc. Four of them fail without the fix.
