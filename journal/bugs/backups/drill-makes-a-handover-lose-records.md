# After a drill, a handover lost the real records

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A drill whose file still had `[backup]` took the place. `promote` stopped the drill, said that nothing was lost, and gave the drill's log.

**Cause:** Any restored cluster could begin a life, and the standby followed the newest.

**Fix:** A restore becomes [the owner of the place](../../one-owner.md) only by a claim, which needs the real folders or `--take-over`.

**Cost:** A restore on other hosts needs that flag.

**Test:** `Owners.DrillNeverTakesThePlace`, and the case `drill-makes-a-handover-lose-records`.
