# Two refused restores named no good way out

**Found by:** A model that wrote none of the change, on the real programs, before release 0.7.0.

**How it showed:** Three hosts were stopped in turn, and the manual's restore on the first was refused as if it were a drill. And a single backup couldn't be restored while the bucket in `[backup]` was down, with only the store's error. Release 0.6.0 has neither check.

**Cause:** The other two sequencers had gone on, so the first one's folder lacked the newest point, as a clone's does. And a restore must claim the place.

**Fix:** Both refusals stay, since a cluster without the place isn't stopped by a promotion. The errors and the manual now say to begin on the host that was stopped last, or to leave `[backup]` out and take the place over later.

**Cost:** None.

**Test:** None for the wording. `Owners.OnlyTheRealFoldersLetARestoreClaimUnasked` has the rule.
