# Failed saves of the anchor go unnoticed

**Found by.** a model acting as a tester.

**How it showed.** Syncs of `anchor.new` failed on one node. `erase --wait` never ended, and neither the node's log nor `/healthz` said why.

**Cause.** `Anchor::poll` and `Purger::save` dropped the failure, and tried again.

**Fix.** Both log the first failure, and report it as the node's problem until a save succeeds.

**Test.** `RefusingDisk.ShowsThatItsAnchorOrAPurgeCannotBeSaved`.
