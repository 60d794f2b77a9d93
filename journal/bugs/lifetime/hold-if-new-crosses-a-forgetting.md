# A hold if new that a forgetting overtook held nothing

**Found by** a model testing the core, by reading.

**How it showed.** An append with `hold_if_new` to a wholly trimmed tag overlapped `trim --forget`. The tag then read as a new history of just that record, but wasn't held, and the next trim deleted it. A signal before its workflow's start could be lost so.

**Cause.** The primary decided "not new" at its ruling, and wrote no hold. Whether a tag is forgotten is decided later, by the record's number.

**Fix.** Unless the tag is held, the primary now writes a conditional hold, with the tag's last record. It counts if a forgetting passes that record before the cut. Every replica can tell that from the log, with no lookup.

If the tag's last record was still on its way, the entry had only a lower bound for its number. That [could hold a tag that wasn't new](hold-if-new-holds-a-second-record.md).

**Cost.** Segments are at version 3. An append with `hold_if_new` to a tag that has records and no hold logs 42 more bytes, and each one looks the tag's hold up.

**Tried in vain**, on paper.

- Waiting until the tag has no pending record makes the bound exact. But a busy tag would get one such append for each cut, or none beside plain ones.
- Learning the pending record's number as it settles differs on a replica that replays from a checkpoint between the two.

**Test.** `Releases.AHoldIfNewThatAForgettingOvertakesHolds` in `tests/sim/stories/releases_test.cc`, and the case of this name.
