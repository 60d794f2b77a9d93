# An old release with `before` cuts a new hold

**Found by.** a model acting as a tester.

**How it showed.** A tag got `release --before N` and a whole release while no trim had reached N. It was held anew and read whole, and the next trim deleted its records below N.

**Cause.** `Holds::add_events` applied all give-ups after all holds, since the index didn't say where a give-up stood among them. And a hold of a released tag kept the raised floor.
The history's checker made the same mistake, so no random run could show it.

**Fix.** A give-up's posting now stands just above the last record before it in the shard's log, so holds and give-ups are applied in their true order. The first hold after a release sets `began_by`, and lowers the floor
to the trim point at its cut. A give-up that stands below `began_by` is ignored, and a late one is refused. A hold of a tag that is still held undoes nothing, since shared state holds with every append.

The stricter checker then found one more way, at seed 1593. A release that a hold had overtaken was acknowledged as if it had come first, which would have lowered the floor. It is now refused if its hold has given records up.

**Rejected.** Writing the hold's number into the log's entry changes a format. Keeping it in a spare field of the posting fails when two holds' give-ups share a point, since the index keeps only one of them.

**A first mistake.** At first every replica applied the new rule to all holds. A second tester showed three faults of that. Replicas of 0.4.0 and of the new release disagreed during an upgrade. A give-up that 0.4.0 had
indexed below its hold's record was ignored. And a repeated give-up, for which 0.4.0 had logged nothing, was undone, so trimmed records came back.

So the log now decides. From the second cluster version on, the primary marks each hold as *renewing*, and only such a hold ends earlier give-ups. The bug therefore stays for holds that are made before an upgrade is finalized.

**Test.** `Seeds/HoldModel.*` takes 1,296 tags through every sequence of four changes, with trims, passes, restarts and rebuilds between, and compares each replica with a model of the manual. The checker now ends a give-up with its hold. `ReleasesAtTheFirstVersion.*` covers the upgrade.
