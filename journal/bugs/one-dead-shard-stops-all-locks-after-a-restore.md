# After a restore, one dead shard can stop all locks (open)

**Found by.** A model that tried to break [an earlier fix](restore-lowers-a-locks-fence.md).

**How it showed.** In a cluster that had once been restored, an engine restarted, and all replicas of one shard froze. It then granted none of 30 locks, though half were on the other shard.

**Cause.** An engine reads the fences' offset at its first grant, and that is on one shard.

**Fix.** None has been built. Granting without the offset would lower fences. Reading it at the engine's start would only narrow the gap. An entry in the metalog would close it.

**Test.** The case of this name, which is expected to fail.
