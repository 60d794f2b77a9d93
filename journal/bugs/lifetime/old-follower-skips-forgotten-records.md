# The previous release's followers still skip forgotten records on the new servers

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Forgetting: "A long read or a follower that would miss a record by it fails with `trimmed`." Neither the promises nor the changelog exempt old clients from this, as they do for restores and dates.

**Harm.** `follow` gives records 1, 2 and 4, with no error.

**How often.** Every run. Seen with a4a6fed's Python SDK, TypeScript SDK and command line. The three new ones fail with `trimmed`.

**Cause.** The guard is the new message `Follow` (`src/server/engine/engine.cc:275`). Old clients send a `Read` with `wait_ms` and `after`, which the engine doesn't guard, though its HTTP server guards just that form (`src/server/http/api.cc:346`). That rule in the engine would also cover [waiting reads by hand](sdk-waiting-read-skips-forgotten-records.md), but the workflow SDKs' waiting reads would then have to expect it.

**Previous release.** It has the bug. 1c206d0 fixed it only for new clients.

**Fix.** The engine takes that form for a `Follow` if the connection's `Resume` has no wishes, as the previous release's has. The rule isn't for all connections, since the dispatchers and the checker need plain waiting reads.

An old client's read that doesn't wait can't be told from a first one, and stays unguarded. That is a follower's first read, and a retry whose wait has run out.

**Cost.** An old client's waiting read [may be stopped in vain](old-forgetting-stops-a-reader.md) long after a forgetting (reasoned).

**Since then.** [One rule for all readers](../../readers-and-forgetting.md) has replaced this guard, and the case `old-follower-begins-past-forgotten-records` its test.
