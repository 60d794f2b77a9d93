# An old release with `before` cuts a new hold

**Found by.** a model acting as a tester.

**How it showed.** A tag got `release --before N` and a whole release while no trim had reached N. It was held anew and read whole, and the next trim deleted its records below N.

**Cause.** `Holds::add_events` applied all give-ups after all holds, since the index didn't say where a give-up stood among them. And a hold of a released tag kept the raised floor.
The history's checker made the same mistake, so no random run could show it.

**Fix.** A give-up's posting now stands just above the last record before it in the shard's log, so holds and give-ups are applied in their true order. The first hold after a release sets `began_by`, and lowers the floor
to the trim point at its cut. A give-up that stands below `began_by` is ignored, and a late one is refused. A hold of a tag that is still held undoes nothing, since shared state holds with every append.

The stricter checker then found one more way, at seed 1593. A release that a hold had overtaken was acknowledged as if it had come first, which would have lowered the floor. It is now refused if its hold has given records up.

**Rejected.** Writing the hold's number into the log's entry changes a format. Keeping it in a spare field of the posting fails when two holds' give-ups share a point, since the index keeps only one of them.

**Old data.** A give-up that 0.4.0 has indexed stands at its value. If its hold's record lies at or above that value, and no pass has stored the floor yet, the tag now keeps those records.

**Test.** `Seeds/HoldModel.*` takes 1,296 tags through every sequence of four changes, with trims, passes, restarts and rebuilds between, and compares each replica with a model of the manual. The checker now ends a give-up with its hold.
