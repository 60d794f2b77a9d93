# Open: disks full of ids stay full after a release

**Found by:** a model acting as a tester. This is its report.

docs/monitoring.md: a loop that trimmed IDs have filled "takes appends again only after `retention.ids`, so give it more room, or shorten that setting".
The disks are full with an empty log. The operator releases one held tag, restarts the storage nodes in turn, shortens the window to 1 s, and keeps trimming. 40 s later the cluster still takes no append (4 of 4 runs). Without the release it recovers.
Cause: after a command, `Holds::ids_due_at` is one past the trim point. That needs a higher trim, and so an append, which the full disk refuses. A restart loses `Reclaimer::passed_`, so all the older IDs get that date too.
Suggested fix: let the window pass a release by the clock, with no further trim. Saving `passed_` in the checkpoint would also keep a restart from beginning every ID's window again.

**State:** No fix has been built yet. [Another entry](../open-bugs-of-the-log.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
