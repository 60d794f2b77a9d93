# 64 trims during a call get a new append refused for good (a regression of 6384439)

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Late appends: "A new call after the trim is a new append." The trim was acknowledged a second before the call, and every node had heard of it.

**Harm.** `trimmed`, `retry=false`, "appended before", for an ID that was free. A second call works.

**How often.** Every run, but the trigger is rare: a client that doesn't know the trim yet, and 64 further trims before its first answer.

**Cause.** `src/server/engine/clients.cc:30,169` tells only the newest 64 points. All are younger than the call, so it is dated 1. The primary's refusal names the trim that freed the ID (`freed_by`), but the engine's list leaves that out too.

**Previous release.** a4a6fed passes.

**Fix.** The list that comes with a refusal also has the trim that freed the ID, however many came since. The client judges it by its age like any other, so no repeat gains a later date.

**Cost.** 16 bytes in such a refusal (reasoned).

**Test.** The case of this name.
