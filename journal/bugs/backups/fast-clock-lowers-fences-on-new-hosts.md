# fast-clock-lowers-fences-on-new-hosts

**Found by:** the fix of the same bug for the old hosts, which left this part.

**How it showed:** A cluster restarted with a clock ahead, and an earlier backup was restored onto new hosts. The next fence was lower than a lost holder's.

**Cause:** Nothing that such a restore can read shows that clock. [No rule can mend that](../../what-a-restore-keeps.md#fences).

**Fix:** `metalog restore --fences-above`, which the command names on new hosts. It is listed under the limits.

**Test:** `test_the_operator_names_a_fence_that_no_clock_or_folder_shows`.
