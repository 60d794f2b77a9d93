# An old held file is never mended

**Found by.** a model acting as a tester.

**How it showed.** As in [the wrong records](old-held-file-gives-another-tags-records.md), but a tag had grown. The node's rewrite of the file never ended, and its replica stayed unhealthy.

**Cause.** A hold's chunk passed its checksum at a record's position. The pass then failed to parse it in every turn, and never asked a peer.

**Fix.** That of the other bug: the read itself now finds the damage, so the pass borrows the record.

**Test.** `OldHeldFile.*`, and the case of this name.
