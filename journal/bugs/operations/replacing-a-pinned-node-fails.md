# A pinned node couldn't be replaced

**Found by:** a model testing the operator's tools.

**How it showed:** `member replace` filled the new node with other shards, and then refused to drain the old one.

**Cause:** Pins came only from the sequencers' files at their start, so the new node had none.

**Fix:** The [first step of a replacement](replace-is-refused-in-a-small-cluster.md) renames the node in the sequencers' declared pins. That holds
until they restart with the new file.

**Cost:** As there.

**Test:** `Replacing.PassesThePinsOn` in tests/sequencer/moves_test.cc.
