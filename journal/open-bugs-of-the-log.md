# Bugs of the log that are still open

These were thought through, and nothing here was built or measured.

## A release waits for a higher trim
`disks-full-of-ids-stay-full-after-a-release` and `forgetting-misses-a-released-tag`. A stray attempt and a new call have the same date until the trim point moves, so [the clock alone can't free a released tag's IDs](window-of-request-ids.md#a-release-after-a-forgetting).
Saving `Reclaimer::passed_` in the checkpoint would mend the first case as it is written, but not a release that comes before the pass. A whole cure must let a call's date rise without an append.

## Erasing a tag's older records
`held-tags-old-records-cannot-be-erased` and `busy-tags-old-records-cannot-be-erased`. An erasure's boundary is the log's end, and it lists every later record as spared. A boundary just after the last erased record would need few of those,
but links are judged by their attempts, which needs a boundary of its own.

## An unreadable spare
`unreadable-spare-stops-a-two-node-cluster`. A boot can't tell an unreadable spare from the newest segment. It could set such a file aside without asking its peers, since `TailCheck` guards the log's end.
`Log::open` would have to say that the file is in no manifest.

## The simulator
Random runs don't yet aim kills of all nodes, or ENOSPC, at the steps of a move. Only stories do.
