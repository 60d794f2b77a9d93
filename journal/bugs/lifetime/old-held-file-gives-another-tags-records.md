# An old held file gives another tag's records

**Found by.** a model acting as a tester.

**How it showed.** One node was killed while it copied held records forward, and later got that moment's held file back. Strong reads of 44 of 400 tags then gave another tag's record, and a rewrite copied those into a new file.

**Cause.** A restart writes other chunks past its checkpoint, under the same file name. A chunk's checksum is seeded only with its position, and `HeldFile::read` checked nothing else.

**Fix.** The index decides what is right. A read of one record or name must meet the tag, the number and the size that the posting has. Bulk reads, which serve the scrub, a peer's reading back, rebuilds and backups,
must meet a *seal*: a posting with the hash of the chunks that begin in one block. Anything else is damage, and is mended as such.

| option | verdict |
| --- | --- |
| salt the checksums | One file has stretches of many boots, so it needs a list of salts, a new format of the file and of backups, and protects nobody until the upgrade is finalized. |
| look each chunk's own posting up in bulk reads | A lookup for each chunk, and a stale chunk can pass for one that a later one has superseded. |
| a new file name in each boot | It doesn't cover a lost write. |
| seals | Chosen. No format changes, since older releases never look under that key. They cost about one posting for each 4 KiB of held records. |

Stretches that 0.4.0 wrote have no seals until their file is rewritten, so only single reads of them are checked. Segments don't have this flaw, since each use of a file has a new salt.

**Test.** `OldHeldFile.*`.
