# Bugs of the log that are still open

These were thought through, and nothing here was built or measured.

## An unreadable spare
`unreadable-spare-stops-a-two-node-cluster`. A boot can't tell an unreadable spare from the newest segment. It could set such a file aside without asking its peers, since `TailCheck` guards the log's end.
`Log::open` would have to say that the file is in no manifest.

## The simulator
Random runs don't yet aim kills of all nodes, or ENOSPC, at the steps of a move. Only stories do.
