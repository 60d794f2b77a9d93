# A renamed zone disarmed the stop hook

**Found by:** A model acting as tester, on the real programs.

**How it showed:** After the chart's zones were renamed, a pod's hook passed while another pod was down, and appends stopped.

**Cause:** The probe looked for the file's domain among the members' domains, and took no match for safe.

**Fix:** It [takes the domains from the status](../../safe-stops.md), and what that doesn't show isn't safe.

**Cost:** A host that has members of one role in two domains is never called safe to stop.

**Test:** `SafeStops.GoByTheMembersDomainsAndNotByTheFiles`, and the case of this name.
