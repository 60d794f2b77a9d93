# Two member commands lost a node from the file

**Found by:** a model testing the operator's tools.

**How it showed:** `member add` ran while `member remove` waited. Both succeeded, but the new member was missing from cluster.toml, so `down` didn't
stop it and `up` didn't start it.

**Cause:** The removal saved the copy of the file that it had read before its wait.

**Fix:** Each change reads the file afresh, under the lock of the folder that `up` takes too.

**Cost:** None.

**Test:** The case of this name in tests/cases.
