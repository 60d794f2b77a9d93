# Starts with many further tags swelled engines

**Found by:** a model testing tenants and memory.

**How it showed:** 60,000 records with the ID `workflow/start` and 31 long further tags left an idle engine at 488 MiB, also after a restart.

**Cause:** The table kept every further tag of a start as a parent: 8 KB for each workflow.

**Fix:** It keeps the first, which is the only one that a child's start has. Saved tables are cut down as they load. The same flood leaves 52 MiB
(measured).

**Cost:** None. The table still grows with the number of unfinished workflows, on top of `engine.memory`, as the manual now says.

**Test:** `Forgeries.ATableKeepsOneOfAStartsFurtherTags` in tests/dispatcher/forgeries_test.cc.
