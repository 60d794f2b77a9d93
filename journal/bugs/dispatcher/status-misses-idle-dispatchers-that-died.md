# `status` couldn't tell that idle dispatchers had died

**Found by.** A model auditing the journal's own leftovers.

**How it showed.** By reading: `status` couldn't tell that idle dispatchers had died.

**Cause.** Idle dispatchers write no beats, and `status` knew nothing else of engines.

**Fix.** No change of its own. Dispatchers run in the engines of the configuration, and since [the fix for engines that are down](../records/rolling-restart-takes-every-engine-down.md), `status` names each of those that is down, and `--check` fails.
The line about workflows still gives the last beat's names.

**Cost and test.** As in that entry.
