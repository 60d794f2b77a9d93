# A record that releases a once held tag refuses a long freed ID (cb7cd47's fix is incomplete)

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: an append fails only "if a record with its ID existed at any time during the call", and "a new call after the trim is a new append". Two acknowledged trims had followed the release before this call began.

**Harm.** 410 `trimmed`, `retry=false`, "appended before", for a free ID. Every attempt with that `since` gets it.

**How often.** 3 of 3 runs. The recorder met it by itself in 1 of 29 (seed 9311). It takes a pass that stores the hold as ended, and then, before the next pass, a releasing append and its trim during the call. `--wait 0` leaves that pass out, and passes.

**Cause** (by reading). `src/server/storage/holds/hold.h:113`: in the state `kEnded`, `on_trimmed_release` adds a Taking from zero, even for a release that ended no hold. So it counts as taking all IDs from `copied_from` on. The fix of `unheld-release-refuses-a-long-freed-id` covers only `kUnheld`.

**Previous release.** a4a6fed refuses too, but as too old and with `retry`.

**Fix.** Of the releases and ends after a stored hold's newest record, only the first can have ended it, so later ones take nothing. A hold is stored as ended only while its ending is recent, so that is still among its events. A first form counted only releases by record, and missed the case, whose hold a command ends. No new field was needed.

**Cost.** None (reasoned).

**Test.** `AnEndedHold.LosesIdsOnlyToTheReleaseThatEndedIt`, and the case of this name, which failed before the fix.

**Later.** With [the window of request IDs](../../window-of-request-ids.md) such an ID may be refused, so this fix and its case are gone.
