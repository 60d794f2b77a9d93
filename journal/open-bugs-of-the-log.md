# Bugs of the log that are still open

These were thought through, and nothing here was built or measured.

## The simulator
Random runs don't yet aim kills of all nodes, or ENOSPC, at the steps of a move. Only stories do.
