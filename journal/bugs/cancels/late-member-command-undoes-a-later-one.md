# A late member command undid a later one

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** A `member drain` was held up in a proxy and interrupted. `member add` of that node then succeeded. When the drain arrived, the node began to drain.

**Cause:** The engine dated such a command as it arrived, which covers only a wait in its own socket. And a command that found nothing to change left no
trace for a late one to be compared with.

**Fix:** The command line reads the metalog's index from a status before each attempt, and sends it along. The leader does nothing for a date from before the
last change of members. A command that is done commits the members again, changed or not. A command of an earlier release has no date, and is still dated as it arrives.

**Cost:** One status for each attempt, and one entry for each command. A new kind of admin command, so `metalog member` needs the new servers (reasoned).

**Test:** tests/sequencer/late_changes_test.cc, and the case of this name, also with `--drained`.
