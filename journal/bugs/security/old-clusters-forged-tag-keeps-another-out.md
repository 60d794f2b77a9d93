# In a cluster from before 0.3.0, a forged tag keeps another out

**Found by:** The model that fixed [the forged tags](token-reaches-tags-outside-its-prefix.md).

**How it shows:** Two tags have one key under the old hash. Once the first has a record, appends to the second are refused. Neither reads or changes anything of the other.

**Cause:** A cluster keeps the hash that it was founded with.

**Why no upgrade can change the keys:** Markers of trimmed tags and erasures have only the old key, and the text went with the records. Take two histories in which one or the other of the two tags was written and then trimmed. They leave the same marker.
In the first history, that tag must read as `trimmed`, and its twin as new. In the second it is the other way round. No program can tell them apart, so the two tags must go on sharing that key's past, or a reader misses records unwarned.

**Tried:** A text that is refused as foreign got a secure key. The prototype ran in the simulator, with one list in memory for all nodes, which is the best that an entry in the metalog could do. The case's scene then passed.
But a key whose owner is known can still have its twin's past. The victim was written and trimmed, the forger took the key, and the victim got a new one. The checker found two breaches: a read left out a trimmed record with no error, and `if_last=0` held a second time.

A second form gave a new key only where the old one had no trimmed record. That had no breach, but a forger kept the victim out again as soon as one of its own records had been trimmed, which a retention does by itself.
So it only delays the bug, for a new entry, a list in every hasher (also in dispatchers and backups), and state that any tenant could grow. Neither was kept.

**Left to try:** The new key could inherit the old one's marker, trimmed request IDs and erasures. The victim's reads from the start would then fail with `trimmed` for the forger's records, so it would still be disturbed.

**Test:** The case of this name, which needs 0.2.0 and is expected to fail.
