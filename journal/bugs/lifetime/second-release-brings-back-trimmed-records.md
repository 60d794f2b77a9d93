# A second release brought trimmed records back

**Found by** a model testing records' lifetimes.

**How it showed.** Five plain calls: append with a hold, trim to the tail, release, append with a hold, release. After the first release the tag read as `trimmed`, and after the second as both records.

**Cause.** A release without a record is filed in the index at a point among the trims, and the index keeps one posting for a key and a number. The first release stood at the trim point, since a trim had passed its record.
The second stood at its own record, which had that very number. It replaced the first, so the two holds looked like one, with the old floor.

**Fix.** An end that stands above its value gets a key of its own. Two ends with a hold between them can share a point only in this way: the later one's value is at least that hold's number, which is at least the earlier one's point.

All of a tag's command keys now come from SHA-256 of its key. They used to be the key with bits flipped, so in a cluster with [the forgeable hash](../security/token-reaches-tags-outside-its-prefix.md) a crafted tag could have filed its release as another's.
The old keys are still read.

**Cost.** Segments and held files are at version 3. Judging a tag that a trim has reached takes six lookups of commands in place of two, and one SHA-256, on shards that have any command (reasoned; nearly all are misses of a filter).

**Tried in vain**, on paper. One new space in the index, with the kind in the number's low bits, would take one lookup. But a space's ID indexes a vector, and the free IDs begin at 28,672.

**Test.** `Releases.ASecondReleaseBringsNothingBack` in `tests/sim/stories/releases_test.cc`.
