# An upgraded cluster starved large batches

**Found by** a model that tried to break [the fix for tags with one hash](../security/token-reaches-tags-outside-its-prefix.md), which had caused it.

**How it showed.** Of six batches at once, each with 31,000 cold further tags, five or six timed out after 30 s.

**Cause.** The loop remembered as many keys as one batch has, and didn't renew those in use. So the batches pushed each other's keys out, and each began its reads again.

**Fix.** [The line](upgraded-cluster-times-out-appends-to-cold-tags.md) finishes one batch's keys before the next one's. The loop remembers three times as many, and renews them.

**Cost.** Up to 192,000 keys, or about 12 MiB, for each storage loop of such a cluster (reasoned). The six batches take 5 to 20 s (measured, one run on a busy machine), against 0.7 s before the check existed.

**Test.** `KnownOwnersOfBatches.*` in `tests/replica/known_owners_test.cc`, which fail with one batch's room and no renewal. The case of this name goes by time, and needs a build of a4a6fed.
