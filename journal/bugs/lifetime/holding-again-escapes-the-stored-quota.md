# Releasing a tag and holding it again escaped the stored quota

**Found by:** A model acting as a tester.

**How it showed:** After each trim, a tenant with 2 MiB released its tag and went on with holding appends. After five rounds it held over 6.9 MiB, which counted as 2.5.

**Cause:** The census passed over a released tag, though its records stay until a trim passes the last. With no held bytes, the leader made no further census before the next trim, so it missed the new hold.

**Fix:** The census counts a released tag until its records are gone.

**Cost:** A long workflow's trimmed bytes come back with the first trim after its end, and no longer at its end.

**Test:** `TenantQuotas.AReleasedTagCountsUntilItsRecordsAreGone`.
