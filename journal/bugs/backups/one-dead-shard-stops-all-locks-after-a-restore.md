# After a restore, one dead shard stopped all locks

**Found by.** A model that tried to break [an earlier fix](restore-lowers-a-locks-fence.md).

**How it showed.** In a cluster that had once been restored, an engine restarted, and all replicas of one shard froze. It then granted none of 30 locks, though half were on the other shard.

**Cause.** An engine read the fences' offset at its first grant, and that was on one shard.

**Fix.** [The offset is in the metalog](../../object-terms.md).

**Test.** The case of this name.
