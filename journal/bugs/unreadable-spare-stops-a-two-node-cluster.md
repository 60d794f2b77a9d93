# Open: unreadable spare stops a two node cluster

**Found by:** a model acting as a tester. This is its report.

docs/monitoring.md: with a missing or damaged file, the node "repairs itself from its peers". Two nodes aren't promised to serve through a failure, but this one needn't last.

One of two storage nodes restarts, and can't read a spare segment that holds only zeros. It waits for more healthy replicas than the cluster has, and no append works meanwhile. With three nodes it goes on by itself.

Cause: `Recovery::read_headers` fails at any unlisted file that it can't read, and `Standstill` then wants f+1 other copies.

Suggested fix: go on without such a file if the log reaches what the anchor says was synced. `TailCheck` guards the rest.

Elsewhere: with two nodes, any file that stays unreadable waits in the same way.

**State:** No fix has been built yet. [Another entry](../open-bugs-of-the-log.md) weighs the options.

**Test:** The case of this name, which is expected to fail.
