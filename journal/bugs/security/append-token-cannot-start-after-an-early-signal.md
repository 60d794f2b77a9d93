# A token that may only append couldn't start a workflow that had an early signal

**Found by:** A model testing the SDKs, by reading.

**How it showed:** The start was refused as `forbidden`, in both SDKs, over HTTP and on the command line.

**Cause:** A start is conditional on an empty tag. After a conflict it read whether the tag has an input, or has lost one to a trim.

**Fix:** If it may not read, it appends again with the oldest date. The shard then refuses it if the tag may ever have had an input.

**Cost:** None for other tokens. It didn't help once the cluster had forgotten tags, so [a rule in the shards](append-token-cannot-start-after-a-forgetting.md) has replaced it.

**Test:** The case of this name, `Requests.AStartThatMayNotReadFollowsAnEarlySignalButNoTrimmedInput`, and `tests/sdk/cases/workflow_starts.json`.
