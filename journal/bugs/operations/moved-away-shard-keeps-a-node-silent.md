# A shard that had moved away kept a node silent

**Found by.** the simulator (seed 77100907), and then a model testing disks.

**How it showed.** One write of `owner` had failed. Much later, after a shard had moved away and while another node was down, the node restarted and served none of its shards.

**Cause.** The label was tried again only at the next boot, which is the one that needs it. And [the discarded shard still counted](../upgrades/upgrade-after-a-member-add-never-serves.md).

**Fix.** The label is tried again every second, and an empty shard doesn't count.

**Cost.** None.

**Test.** `Folders.ALabelThatCouldNotBeWrittenIsTriedAgain`, and the other bug's test.
