# A bad block makes a replica refuse a young append

**Found by:** A model testing the repair of bad blocks on real processes.

**Promise:** An append that never landed fails with `trimmed` only after a delay of 15 s.

**How it shows:** A follower is down while its shard's last hold ends. An append to a tag that was never held begins, and a trim passes an older record of that tag. The follower starts with a bad block in the freed part, and becomes the primary.
The append arrives after 6 s, and fails with `trimmed` and an unknown outcome. Nothing is lost, and nothing lands twice.

**Cause:** `Reclaimer::freed_by_a_peer` takes it that the peer has given the IDs their grace. A peer with no holds frees its log at once, and keeps the IDs in its index. The follower still has a held file, so it makes a forward pass, which raises `ids_lost_before`.
`Admission::rule_on_age` applies that to every tag. With a bad block it began with [this fix](../lifetime/bad-block-waits-for-the-trims-grace.md). A damaged held file did the same before it.

**Fix:** That fix was undone. With a damaged held file the refusal remains (run), and has no case of its own. That file can't be mended while it keeps tags that the peers have dropped, so its grace ends early.

**Cost:** A bad block waits for the grace again.

**Test:** The case of this name, which is timed, and failed before.
