# Open: many releases of one tag freeze every replica

**Found by:** a model acting as a tester. This is its report.

(one tag mustn't stop other shards) and A4.

One held tag has had 40,000 calls of `release(before=)`, and 320 MiB of records. Then the cluster is idle, and nothing uses that tag. Every storage loop freezes for up to 1.5 s, every few seconds and for good, so other tags' appends stalled for 11.8 s of 20. With one release of the same records they never stall. The script makes 20,000, which gave 3.3 and 5.1 s. 15,000 releases already caused failovers. It grows with the number of releases that no trim has passed. By reading, a busy key or queue of shared state makes up to four a second by itself (`kTidyingGap`), which is 40,000 in three hours and 230,000 within a retention of 16 h.

Cause: each give-up is a posting of its own, and `HoldEvents::find(Commands)` reads and sorts all of the tag's in every lookup of its hold, though only the highest matters. `HeldEstimate::poll` makes one such lookup for each of its hundreds of samples, in one turn, every 2 s, on every replica.

Suggested fix: read only the newest give-up (since the hold began, which `old-give-up-cuts-a-new-hold` needs too). In `HeldEstimate`, look each tag up once, and bound the work of a turn.

Elsewhere, by reading: ends, and pairs of holds and releases on one tag, pile up likewise (`add_change` merges only holds in a row). Each release, each `held` list, and after a trim each holding append and each read from 0, pays for them all.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
