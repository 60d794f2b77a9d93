# A parent missed its child's erasure during an upgrade

**Found by:** A model testing upgrades.

**How it showed:** The servers were new, and the function still had the SDK of 2cda94a. A child was erased. Its parent waited for ever, also once the SDK was upgraded.

**Cause:** The dispatcher sends one `workflow/lost/` note. That SDK doesn't know it, and suspended again.

**Fix:** The note names format 3, the first that knows it. An older SDK's run fails, so the cluster calls again until a newer one answers.

**Cost:** With that SDK, a workflow that started a lost child and doesn't await it also stops until the upgrade. Reasoned.

**Test:** The case of this name, which needs the git history, and `Family.TheParentOfAnErasedChildIsToldAndTheChildIsEndedAndReleased`.
