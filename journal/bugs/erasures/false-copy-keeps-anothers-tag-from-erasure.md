# A tenant kept another's tag from being erased

**Found by.** A model acting as a tester.

**How it showed.** A tenant's tag said that it was a copy of another's customer record, and its list named that record as its own copy. After `upgrade finalize`, each erasure was refused for the other's sake.

**Cause.** The search for old restarts wrote a list under the victim's prefix, with the admin's token, on the tenant's word.

**Fix.** It lists a copy only if its original agrees, if both have one folder, or if the operator names a prefix that both have. It prints the others. See [the decision](../../sealed-restarts.md).

**Cost.** In a cluster with tokens, a copy from before 0.6.0 whose new ID is in another folder, and whose original is trimmed, needs `--tenant-prefix`.

**Test.** `ErasedRestarts.WithNoListAreListedForAnotherPrefixOnlyIfThatOrTheOperatorAgrees`.
