# In a cluster from before 0.3.0, a forged tag keeps another out

**Found by:** The model that fixed [the forged tags](token-reaches-tags-outside-its-prefix.md).

**How it shows:** Two tags have one key under the old hash. Once the first has a record, appends to the second are refused. Neither reads or changes anything of the other.

**Cause:** A cluster keeps the hash that it was founded with.

**Why no upgrade can change the keys:** Markers of trimmed tags and erasures have only the old key, and the text went with the records. Take two histories in which one or the other of the two tags was written and then trimmed. They leave the same marker.
In the first history, that tag must read as `trimmed`, and its twin as new. In the second it is the other way round. No program can tell them apart, so the two tags must go on sharing that key's past, or a reader misses records unwarned.

**Left to try:** That proof doesn't cover a key whose owner is still known, as in the case. The second text could get a secure key, by an entry in the metalog that every hasher looks up. That is a new format, and a list that any tenant could grow without bound. It wasn't built.

**Test:** The case of this name, which needs 0.2.0 and is expected to fail.
