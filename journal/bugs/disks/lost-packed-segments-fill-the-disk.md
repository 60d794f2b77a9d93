# Lost packed segments filled the disk

**Found by:** A model acting as a tester.

**How it showed:** A node that used 100 of 128 MiB lost its 24 packed files. Mending them took every byte of its disk, and never ended.

**Cause:** A lost file was mended into a whole one, with zeros for the shards that had left, and nothing packed it again in that boot.

**Fix:** The job that ends a file's mending writes it as a packed file. It leaves out only batches that are all zeros, so it depends on no state that a crash could take back. If that fails, as for want of room, the whole file stays, as before.
That job goes before further patches. Without this the case still failed in one run of two.
The file keeps the size that its name says. The first version could make it shorter, which seed 518 took for damage.

**Cost:** The log's other background work waits while that one segment is written.

**Test:** The case of this name, and `Packing.MendsALostFileIntoAPackedOneWhereverThePowerFails`.
