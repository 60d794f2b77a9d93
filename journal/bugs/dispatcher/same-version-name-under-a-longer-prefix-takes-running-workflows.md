# A namesake under a longer prefix took running workflows

**Found by:** A model that wrote none of the product, with the case `same-version-name-under-a-longer-prefix-takes-running-workflows`.

**How it showed:** `order/` was at version 1, and another team registered `order/express/` as version 1 too, with a share of 10. A waiting workflow went on in the other team's code, and the canary got all new workflows.

**Cause:** A history names only a version, and the longest prefix with that name served it.

**Fix:** The later of two namesakes gets a name of its own in the registry and in histories, which users don't see. A move stays with the workflow's prefix. See [the design](../../versions.md#a-workflow-belongs-to-a-prefix-and-a-version).

**Cost:** A namesake's name needs room for up to five more signs. Namesakes that 0.6.0 registered still share their workflows.

**Test:** `Versioned.ANamesakeUnderAnotherPrefixTakesNoWorkflow`, and `test_nested_prefixes_may_give_their_versions_the_same_names` in `tests/sdk/test_versions.py`.
