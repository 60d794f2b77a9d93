# Large notes of one tenant stalled all workflows

**Found by:** a model testing tenants.

**How it showed:** One tenant appended 400 suspensions of 1 MiB in 5.5 s. Another tenant's workflow then took 27 to 30 s, in place of 0.1 s.

**Cause:** The dispatcher's one thread built a tree of each note, about 80 ms for these, and takes a partition's notes in order.

**Fix:** As for [the deep note](../cancels/forced-cancel-with-a-deep-note.md): users' JSON is read by `json::View`, which passes over the list of events. The
dispatcher doesn't need that.

**Cost:** None. The other tenant's workflow now takes 0.1 s after the same flood (measured, one run).

**Test:** `Notes.ALargeOneBuildsNoTree` in `tests/work/stalls_test.cc` counts allocations, and fails if the note is parsed whole. The case of this name goes by time.
