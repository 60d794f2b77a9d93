# An erasure missed a copy that 0.5.0 had restarted under a new ID

**How it showed.** Once the original was trimmed, nothing led from it to the copy, so its erasure succeeded while the copy had the input. At first this had only an upgrade step, which asked operators to find such copies themselves.

**Fix.** The copy says where it came from, and its start note has the nonce `restart`. So `upgrade finalize` reads the kept notes, looks into each held tag that is older than those, and adds each copy to its original's list. It does so after it has raised the version, since until then an old node may restart more. From there on the one rule for lists applies. The first form learned the trim point from the notes' errors, and a model acting as tester showed that forgotten notes give none.

**Rejected,** by reasoning.

| way | why not |
| --- | --- |
| Search at each erasure, or once in each engine. | An erasure would take as long as a walk through all workflows. |
| Let the dispatchers search in the background. | A cluster without functions has none at work, and erasures would have to wait for a mark of the search's end. |
| Scan the whole log. | It reads every step too, and misses held records below the trim point. |

**Cost.** That one command takes a read for each old held tag, and needs the rights to read and append.

**What no search can find.** A copy whose first records were given up before the finalizing, by a trim after its end or by a checkpoint. No kept record then names both workflows, so the log is the same as if the two had never been related. No read gives the copied records, but their bytes stay on a disk until their file is reused. The command line restarts a workflow by plain appends, so an old one is listed only by the next finalizing.

**Test.** The case of this name, and `ErasedRestarts.WithNoListAreListedFromTheirCopiesUnderAnyIds`.
