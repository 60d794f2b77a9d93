# Erased data came back with an old segment file

**Found by.** a model testing disks.

**How it showed.** After a purge and 17,000 later erasures, one segment file of one node was put back as it had been. Every kind of read gave the erased data once that node was the primary.

**Cause.** A purge wrote the segment anew under the same name and with the same checksums, and the count of purged erasures lay in other files. So nothing told the old file from the new.

**Fix.** A swept segment gets a new file number, which the manifest names. The old file is then no part of the log, and a boot removes it. The manifest and the index's checkpoint, which names the held files,
each store the count too, and a loop takes the least of the three. Old files that come with their old list thus make the loop purge again, or refill.

**Cost.** The manifest and the checkpoint gain a field. A purge ends one manifest and one checkpoint later. A boot after any purge removes used spare files where it recycled them (all reasoned). Lists that an earlier release wrote have no count, and aren't checked.

**Tried in vain.** A generation in the segment's header would have to be read at every opening of a file. A new salt can't change together with the manifest in one step.

**Test.** `OldErasure.IsNotUndoneBy*` in `tests/sim/stories/old_erasures_test.cc`.
