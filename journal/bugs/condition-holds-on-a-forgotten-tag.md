# Open: a condition holds on a tag that was just forgotten

**Found by.** A model. [The promises](../../docs/promises.md) leave it out.

**How it shows.** The primary admits an append with `if_last=N`. A forgetting that takes N is ordered before the append's cut, and the append still succeeds.

**Cause.** Conditions are judged by the primary, and forgettings are ordered without it. No two writers both win, since that primary also judges every `if_last=0`.

**Tried.** The leader began a new epoch of every shard with each forgetting, so that the appends in flight were judged again. A story of the race then gave `conflict`, and 400 random runs passed.
Seven stories failed, in all of which a forgetting overtakes an append. It was not kept for another reason, which is known only by reading: with `retention.forget_age` a forgetting comes every 2 s, or every 0.1 s with a short window.
A shard whose syncs or links took longer than that would order nothing, and a long search for an erasure's boundary would never end.

**Left to try.** Primaries hold back the conditions that a coming forgetting would reach, and report when their earlier entries are ordered. The leader waits for those reports, and ends only the epochs of silent shards.

**Test.** The case of this name, which is expected to fail.
