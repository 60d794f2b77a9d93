# A purge during a rebuild loses held records

**Found by.** a model testing the core, by reading on from [the loss of released IDs](purge-during-a-rebuild-drops-released-ids.md). A script then showed it.

**How it showed.** A tag was released, and held again before a trim had passed the release. A replica was rebuilt from a peer that was just acting on that trim, and another tag was erased meanwhile.
Once the new replica was the primary, the held tag read as `trimmed`, and its older records were gone. `metalog status` called every replica healthy.

**Cause.** By reading. `Holds::begin_copying_forward` raises `HoldPoints::decided` when a pass begins, and a peer hands those points out with a file that the pass hasn't reached. The new replica's purge rewrites that file before
it has pulled the log (`ForwardCopier::tend_file`). If it has the release by then, and not yet the later hold, `Pass::plan` takes the hold for ended by `decided`, and keeps only the IDs. The later hold then begins anew, at its own trim point.

The script keeps the peers within their pass by hanging their disks. A long pass should do the same, or one that was given up.

**Fix.** None yet.

**Test.** The case of this name.
