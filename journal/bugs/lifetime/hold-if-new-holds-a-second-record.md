# `hold_if_new` held a tag whose first record was another

**Found by.** a model checking a record of random calls against the promises. The pending form had been foreseen on paper.

**How it showed.** A plain append and one with `hold_if_new` waited for a stalled shard, and a `trim --forget` was ordered before both. The tag was held, though nobody knew that it would need a release.

**Cause.** [The conditional hold](hold-if-new-crosses-a-forgetting.md) counts if a forgetting passes the tag's last record. With a record on its way it had only a lower bound for that, and it overlooked open links.

**Fix.** The primary writes a conditional hold only when it knows the last record's number. Until then the append waits, for a pending record or an open link. It needn't wait if the batch that is being written has a record of the tag: the two share a cut, so no forgetting can come between them. Such appends are ruled on again whenever a record is added, so a busy writer lets them in sooner, and can't starve them.

**Cost.** On a tag that isn't held and has a record on its way, `hold_if_new` takes up to one cut longer. With an open link it waits for that link's home, as a condition does. Both are reasoned.

**Test.** `tests/sim/stories/hold_if_new_test.cc`, and the case of this name.
