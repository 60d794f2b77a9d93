# Open: dead shard fails calls to healthy ones

**Found by:** a model acting as a tester. This is its report.

docs/protocol/traffic.md: a shard that is down "holds up only its own requests". A client sent a quarter of 800 appends a second to a dead shard. Half of its appends to a healthy one timed out, in Python and TypeScript (4 KB, `engine.memory=16MiB`; with the default memory and 32 KB, 1 to 4%). The SDKs of 0.3.0 lost none on the same servers.
Cause: the waiting appends fill the client's part of the engine's memory, and `Clients::turn_away` sends `Crowded`. The window shrinks, stuck and refused calls keep their places, and all share one line for the retry budget.
Suggested fix: bound the memory for each shard, and send no `Crowded` for a shard's own refusal.
Elsewhere (read only): the C++ client, and so all of a token's HTTP callers, who share one session.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.
