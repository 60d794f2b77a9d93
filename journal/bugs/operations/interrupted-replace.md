# An interrupted `member replace` couldn't be run again

**Found by:** a model testing the operator's tools.

**How it showed:** After Ctrl-C in its last step, it failed with "no member is named", and the old node stayed in the local cluster's file.

**Cause:** It asked the cluster for the old node's role, and the cluster had dropped it.

**Fix:** If the old node is no member but is in the file, and the new one is a member, the command goes on with its last step. A name that is in
neither is still refused, since it may be a typing mistake.

**Cost:** None.

**Test:** The case of this name in tests/cases.
