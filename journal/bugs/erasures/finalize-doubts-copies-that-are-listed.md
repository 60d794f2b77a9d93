# Finalizing said that erasures miss copies which they find

**Found by.** A model acting as a tester of [the rule about tenants' restarts](../../sealed-restarts.md).

**How it showed.** In a cluster with tokens, a workflow was restarted into another folder, by 0.6.0 or by this release, and then trimmed. `upgrade finalize` said that erasures miss the copy until it is run with `--tenant-prefix`, though the original's erasure named it. It said so at every run, which teaches an operator to give that flag or to ignore the true warnings.

**Cause.** The search asked only the original's own records whether it agrees, and not its list of restarts.

**Fix.** It then reads the list. Only the original's owner can write that, and only the copy's owner the mark, so the two agree. The copy is listed with a seal, which a list of 0.6.0 lacked.

**Cost.** One more read for each copy that was doubted.

**Test.** `ErasedRestarts.ThatTheirOriginalsListsNameAreNotDoubted`.
