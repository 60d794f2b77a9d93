# Registering a removed version again rolled all new workflows back

**Found by:** A model that wrote none of the product, with the case `registering-a-removed-version-rolls-back`.

**How it showed:** An operator registered version 41 again for its last waiting workflow, as the manual advises. All 20 new workflows then ran 41 in place of 42.

**Cause:** The registry forgot a version with its removal, and a new version gets all new workflows.

**Fix:** The registry remembers the last 200 removed versions. One of those comes back with no share, unless it is its prefix's only version or is given one.

**Cost:** The registry's record grows by those names. An engine of 0.6.0 that changes it during the upgrade drops them.

**Test:** `Versioned.OneThatIsRegisteredAgainGetsNewWorkflowsOnlyIfItIsAlone`.
