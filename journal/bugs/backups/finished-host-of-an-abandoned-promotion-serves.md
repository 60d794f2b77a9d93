# A promoted site that was given up still served

**Found by:** A model acting as tester, on the real programs.

**How it showed:** The operator gave a forced promotion up, and restored the old site with `--take-over`. The standby's host was started later, and both sites acknowledged appends.

**Cause:** Only a promotion's steps stopped a log. A site that had lost the place to a take-over was only refused the backup. So was an original that came back after a restore on other hosts.

**Fix:** A site stops its log once an operator has given the place to another restore, until `backup --take-over` gives it back. [The options](../../one-owner.md#a-site-that-was-replaced) are with the owner's rule.

**Cost:** `--take-over` on a drill now stops the real cluster, until you take the place back. Two older tests expected that cluster to serve on, and now demand that it doesn't.

**Test:** `Owners.PromotedSiteThatWasGivenUpServesOnlyIfItIsGivenThePlaceAgain`, and the case of this name.
