# The new command couldn't cancel many workflows during an upgrade

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** Against an engine of 0.5.0, `workflows cancel --label` failed with `unknown parameter "stop_steps"`, though that flag wasn't given.

**Cause:** The command always sent `stop_steps=false`.

**Fix:** It sends that only if it is set. The first script then passed against 0.5.0. Nothing had tried the new command on old engines, so a case that tries every command on those of the last release has replaced it. That case fails if a new command is in neither of its lists.

**Cost:** None.

**Test:** The case `new-command-works-with-the-last-releases-engines`. It needs a build of the last release, so CI skips it.
