# The end of a lease held a deleted lock or queue again

**Found by.** A model acting as a tester.

**How it showed.** An operator released and trimmed a lock whose holder had crashed. When the old lease ended, the tag was held again for good.

**Cause.** The round that ends a lease opened the object as any writer does, which replaces a lost value by an empty one. And every append of an object held its tag.

**Fix.** A round with no caller that changes something only looks, and what it writes begins no hold. Nor do fences and requests for priority.

**Test.** `ObjectLosses.NeitherALookNorTheEndOfALeaseBringsBackADeletedLock`.
