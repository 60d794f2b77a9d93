# A seed handed out members that were long gone

**Found by:** a model testing the sequencers and relays.

**How it showed:** After all sequencers and storage nodes had been replaced, an engine that joined through one that had run all along never served.

**Cause:** A node named the members of its file, as read at its start. Backups got the same list.

**Fix:** Once its first loop has the metalog, a node names the metalog's members.

**Cost:** None (reasoned).

**Test:** The case of this name in tests/cases.
