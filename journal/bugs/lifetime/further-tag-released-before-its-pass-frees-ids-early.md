# A further tag that was released before its pass freed IDs early

**Found by.** The model that fixed [the same for copied records](released-further-tag-frees-its-ids-at-once.md).

**How it showed.** A trim passed a record that only a further tag's hold kept. That tag lost the record before the trim's pass, which usually comes within 30 s. The ID's window then counted from the trim, and so was short by that gap.

**Cause.** The record was never copied, and the index has only 32 bits of its ID. Refusing by those would refuse new appends to a busy tag.

**Fix.** `Pass::find_outlived` finds how far a tag's lost records may have outlived their trim, and the pass copies a digest of each such ID. That needs cluster version 2.

| How the tag lost them | The records that get a digest lie below |
| --- | --- |
| a whole `release` | the trim point at its cut |
| `release --before` | the trim point at its cut, which its posting now has, if it took anything below that |
| a trim that passed a releasing record | the last step that the ID point will take before it passes that record |

It also covers a tag that is held again before the pass. A stored hold has room for one pending drop of IDs, so while that is taken, the next pass looks at all that the tag lost before its new hold.

**What failed.** A first version copied the ID of all that a tag had given up, which for a busy key is every transaction. The date of the give-up tells those apart.

**Cost.** A pass makes one more lookup for each tag of the table. If trims reach the tail, it also reads a busy key's transactions up to the last such trim, and keeps their digests for a window.

**Test.** `AnIdThatAFurtherTagHadYetToCopy`, `TheWindow.CostsNoCopiesOfWhatAFurtherTagGaveUpBeforeItsTrim`, and the case of this name.
