# An unreadable spare stopped a two-node cluster

**Found by:** a model acting as a tester.

**How it showed:** One of two storage nodes restarted, and couldn't read a spare segment. It waited for more healthy replicas than the cluster has.

**Cause:** A boot can't tell a spare from the newest segment without reading it, so it failed at any such file.

**Fix:** The log opens without the file. If it then has every ordered entry, the file held nothing that counts, and is removed. Otherwise the loop stands still as before.

**Test:** `TwoNodes.DoWithoutASpareThatCannotBeRead`.
