# An appended record passed for a tombstone

**Found by:** a model following up leads.

**How it showed:** An append with the request ID `$erased` and no data read exactly as an erased record does. The dispatcher took it for one even with
data.

**Cause:** Readers know a tombstone by that ID, and nothing reserved it.

**Fix:** Engines refuse the ID as `invalid`. The dispatcher requires that a tombstone has no data.

**Cost:** One request ID is no longer available. A record that an earlier release stored with it and without data can't be told from a tombstone.

**Test:** `Forgeries.OnlyADispatcherAppendsToItsTagsAndNobodyATombstone` in tests/dispatcher/forgeries_test.cc.
