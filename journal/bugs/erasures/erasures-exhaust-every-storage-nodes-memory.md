# Erasures exhaust every storage node's memory

**Found by.** a model acting as a tester.

**How it showed.** With 2 to 3 MiB of appends and two erasures a second, every storage loop grew by about 50 MiB for each erasure.

**Cause.** Each purge closes the open segment. A busy log has touched all 64 MiB of that segment's image, and kept it for as long as its few records were among the recent ones.

**Fix.** A segment that is closed early gives its unused pages back. Images are also dropped once they span 16 times the addresses that they should need.

**Test.** The case of this name.
