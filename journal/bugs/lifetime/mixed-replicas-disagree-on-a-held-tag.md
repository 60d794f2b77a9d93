# Mixed replicas disagree on a held tag

**Found by:** a model acting as a tester. This is its report.

d1ee24fe changes how every replica derives a hold's floor, with no gate on the cluster version. After `release --before`, a whole release, a new hold and a trim, an upgraded primary serves the tag's records below the trim, while the two 0.4.0 replicas drop them. After a mere restart the same strong read gives `trimmed`, and after another the records may be back: seen `[a, b, hold]`, `trimmed`, `[a, b, hold]`. So the held records have one copy, and trimmed records return (B2, L3, L14; holds.md: "every replica derives the same floor"). The control passes. Nothing reconciles the replicas later. Suggested fix: decide the new rule by the log, e.g. by the cluster version at the hold's cut.

**Fix and test:** They are those of [old-give-up-cuts-a-new-hold](old-give-up-cuts-a-new-hold.md). The case of this name passes.
