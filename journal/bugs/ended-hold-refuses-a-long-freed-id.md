# A record that releases a once held tag refuses a long freed ID (cb7cd47's fix is incomplete) (open)

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call", and "a new call after the trim is a new append". Two acknowledged trims had followed the release before this call began.

**Harm.** 410 `trimmed`, `retry=false`, "appended before", for a free ID. Every attempt with that `since` gets it.

**How often.** 3 of 3 runs. The recorder met it by itself in 1 of 29 (seed 9311). It takes a pass that stores the hold as ended, and then, before the next pass, a releasing append and its trim during the call. `--wait 0` leaves that pass out, and passes.

**Cause** (by reading). `src/server/storage/holds/hold.h:113`: in the state `kEnded`, `on_trimmed_release` adds a Taking from zero, even for a release that ended no hold. So it counts as taking all IDs from `copied_from` on. The fix of `unheld-release-refuses-a-long-freed-id` covers only `kUnheld`.

**Previous release.** a4a6fed refuses too, but as too old and with `retry`.

**Fix.** None has been built, so there is no cost. On paper: the stored hold gets a field for the newest release that ended a hold, and no later release adds a Taking. That changes the held file's format. Going by `decided` instead would fail once a pass begins during the call.

**Test.** The case of this name, which is expected to fail.
