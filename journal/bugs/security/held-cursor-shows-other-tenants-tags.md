# The cursor of a list of held tags gave other tenants' tags away

**Found by** a model that went through what the testers' reports had left to look at.

**How it showed.** A token for `shop/` listed its held tags beside 2,000 of `patient/`. Each cursor had the key of one of those. A key is a hash of the name and the cluster's public ID, so the token confirmed eight names by guessing. Moving the cursor would have given the rest.

**Cause.** A replica walks 256 held tags in the order of their keys, whatever their prefix, and the engine passed on where it had stopped.

**Fix.** A page of a prefix ends at one of that prefix's own tags, or with one of 256 equal slices of the shard's keys. The engine fetches on until it gets there, and drops what lies past it.
Only a page that begins with a slice may cover several. Otherwise a caller could move its cursor until the page changed, and so find a key.
What still shows is roughly how many tags a shard holds, by slice.

**Cost.** Reasoned: a list with a prefix fetches up to twice as much, and in a shard with over 65,000 held tags a page takes several fetches. With 6 million it takes about 90. A list without a prefix needs the right to read all, and is as before. No format changes.

**Tried in vain**, on paper.
- An encrypted cursor. A tenant could hold tags of its own around it, and find the key by which of them the next page has.
- Ending pages only at the prefix's own tags. A page of a rare prefix would have to walk a whole shard within one timeout.

**Test.** `SharedHeldLists` in `tests/sim/stories/held_lists_test.cc`, seen to fail without the fix, and the case of this name.
