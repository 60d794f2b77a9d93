# Listing held tags stalled a storage loop

**Found by** a model testing records' lifetimes.

**How it showed.** While one caller listed 400,000 held tags, another tag's appends waited 0.4 to 1.6 s, and the shard often lost its primary. Listing one tag of 6 million records timed out.

**Cause.** A page is made in one turn. While the tags' postings were in memory, each page copied and sorted all of them from its cursor on. And a tag's records were counted in that same turn, from its floor, again after every miss of the index.

**Fix.** The walk over the postings in memory keeps only the page's worth of lowest tags, and narrows its range as it goes. A page counts at most about 32,000 records. If that ends inside a tag, the engine asks for the rest of the count, and adds it up before it answers.

**Cost.** A long tag takes a round trip for each 32,000 records. Its count is no longer from one moment, which the pages of a list never were. Each page still walks the postings in memory once, until the checkpoint that it asks for has written them.

**Test.** `HeldLists.ALongTagIsCountedOverSeveralFetches` in `tests/sim/stories/held_lists_test.cc`. `IndexCost.APageOfMarkersGathersLittleMoreThanItself` in `tests/index/cost_test.cc` fails if the walk doesn't narrow its range.
The case of this name times another tag's appends.
