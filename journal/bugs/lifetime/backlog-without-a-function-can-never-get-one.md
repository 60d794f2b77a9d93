# A backlog without a function could never get one

**Found by.** A model acting as a tester.

**How it showed.** The only function was removed, and waiting workflows came to take half of a loop. Registering it again failed with `disk_full`, so none could end.

**Cause.** An empty registry releases its tag, so registering is a new hold. Only the limits' tags were exempt from the bound on holds, after an earlier bug of the same kind.

**Fix.** All of the dispatchers' own tags are exempt: the registry, the notes, the tables and the loans. Schedules aren't, since they bring new work.

**Test.** The case of this name, which failed without the fix.
