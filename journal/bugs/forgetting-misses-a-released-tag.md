# Open: forgetting misses a released tag

**Found by:** a model acting as a tester. This is its report.

docs/lifetime.md: `trim --before N --forget` "makes the tags whose records were all below `N` look as if they had never been used", and "`--wait` waits for it".
A held tag is trimmed before N and then released. `trim --before N --forget --wait` prints "The tags are forgotten." But the tag still reads as `trimmed`, and `if_last=0` conflicts. Repeating the command never helps: it takes a higher N, and so in an idle log another append.
Cause: `State::spared_before` spares the tag until a forgetting's ID point has passed its release, which needs a later trim. `Admin::run(TrimCommand)` answers done by the point alone.
Suggested fix: date releases by the window's clock as well, and forget again when that has passed. Or state the exception, and have the command say it.

**State:** No fix has been built yet. [Another entry](../open-bugs-of-the-log.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
