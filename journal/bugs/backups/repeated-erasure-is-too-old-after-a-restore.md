# A repeated erasure was refused as too old after a restore or a rebuild

**Found by.** The model that made [the first fix](../erasures/repeated-erasure-is-too-old.md), as what that left.

**How it showed.** A tag was erased, a later record of it was trimmed, and the metalog dropped the erasure from its list. A repeat of the call got `conflict` in a restored cluster, or from a primary that had just been rebuilt.

**Cause.** Backups lacked the index of erased tags, and a restore didn't even index the erasures that its snapshot listed. A rebuilt primary answered before it had copied that index.

**Fix.** A backup copies the erased tags before it asks for its cut, so the cut has all their erasures. It adds those that the metalog drops meanwhile, and keeps them in its manifest. A restore indexes them and the listed ones.
A primary that is still copying gives no answer where it would say "too old", and the engine asks again.

**Cost (reasoned).** Once the metalog has dropped an erasure, each backup copies 24 bytes for each erased tag, and has them in memory and in both manifests. Such a manifest has version 5. All this needs cluster version 2.
While a rebuilt primary reaches no peer that has the index, a call that is really too old times out. If a backup reaches only replicas that are still copying, it takes what they have.

**Test.** `RepeatAfterARestore.*` and `OldErasure.IsNotRefusedByAPrimaryThatStillCopiesTheErasedTags`.
