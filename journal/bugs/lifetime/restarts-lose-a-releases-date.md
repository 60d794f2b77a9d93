# Restarts lost the date of a release

**Found by.** A model, by reading, as what [an earlier fix](late-replica-forgets-a-spared-tag.md) left.

**How it showed.** In a story, a trim overtook a release while one replica was down. The other two took a checkpoint and restarted before the entry with the release's date was ordered. After 300 forgettings, the third read the tag as new, and they answered `trimmed`.

**Cause.** The dates that the log still lacked were only in memory, and a boot doesn't read a release again that its checkpoint covers.

**Fix.** The checkpoint keeps them, from cluster version 2 on.

**Test.** `ManyForgettings.LeaveItThatDateThoughItsPeersRestartBeforeTheyHaveLoggedIt`.
