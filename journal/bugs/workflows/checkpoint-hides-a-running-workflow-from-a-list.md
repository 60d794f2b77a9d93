# A checkpoint hid a running workflow from a list

**Found by:** A model acting as tester. Release 0.4.0 has it too.

**How it showed:** Through an engine that stalled now and then, lists left out workflows that take checkpoints, and `show` failed with `trimmed`.

**Cause:** A summary reads a history backward. If a checkpoint and a trim took that round between two pages, it reported the history as gone.

**Fix:** It then begins again from the newest record, and gives up only if the records that have come since have no checkpoint, or after 16 passes.

**Test:** `Requests.ASummaryBeginsAgainIfACheckpointHasReleasedItsRound`, and the case of this name.
