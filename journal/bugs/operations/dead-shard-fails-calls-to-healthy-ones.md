# A dead shard failed a client's calls to healthy ones

**Found by.** A model acting as a tester.

**How it showed.** A client sent a quarter of 800 appends a second to a dead shard. Half of its appends to a healthy one timed out, with `engine.memory=16MiB`. The SDKs of 0.3.0 lost none.

**Cause.** The waiting appends filled the client's part of the engine's memory. So the engine refused all its calls as `overloaded`, and told it to send less.

**Fix.** It is in the engine alone, so it serves every client, and those of 0.4.0 too. Once requests hold a quarter of their memory, those in line for a shard that has answered nothing for half a second give theirs up. They are refused as `unavailable` a second after their arrival. That shrinks no window, and draws on no retry budget. Now none of 6,000 fails.

These were dropped on paper:
- Refusing at once. The client would send each stuck call about three times a second, and would leave an engine that refuses faster than it serves.
- A bound for each shard at admission. A burst fills the memory before the shard is known to be silent, and a fixed share would cut the peak of a client with one hot shard.

Calls on keys and queues, and appends that wait for a further tag's shard, still keep their memory.

**Cost.** Such a request may be repeated up to a second after its shard is back. The main path has one more comparison and one more store for each request.

**Test.** The stories `DeadShardAndSmallEngines`.
