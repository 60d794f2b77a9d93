# One large record for many HTTP followers swelled an engine

**Found by:** a model testing tokens and limits.

**How it showed:** 3,000 HTTP callers waited on one tag, and a record of 1 MiB came. With `engine.memory` at 32 MiB, the engine grew by 120 to 225
MiB. The case allows 80.

**Cause:** A permit for a large page ended when the page was sent, so pages were fetched faster than the HTTP side's 94 sessions took them. Each session
then held a part of one, and kept the room afterwards. After a first fix, `heaptrack` showed 30 MB in connections' queues that counted as 7: a queue was one
buffer, which doubled and never shrank before it was empty.

**Fix:** A tenant gets no permit while more than a quarter of the loop's memory is on its way to it. That counts the other connections' permits, and their pages
whole until they are taken. A queue is now a list of pieces, each freed as it leaves. A client gives the room of a large message back, and HTTP copies an answer once less.
The engine now grows by 63 to 66 MiB (measured four times, on a busy machine).

**Cost:** A C++ client allocates for each page of over 512 KiB, and one tenant's readers of large pages wait for each other's sockets (reasoned).

**Tried in vain:** Smaller bounds alone ([unread-pages-ignore-engine-memory](../records/unread-pages-ignore-engine-memory.md)) left 197 MiB, and with the
sessions' room given back, 163 to 182. Counting only unread bytes left 83 to 100. Counting whole pages without the new queue left 85 to 96, and the new queue without that, 89 to 91.

**Test:** `UnreadAnswers.ALargeRecordIsOnItsWayToFewOfACrowdAtOnce`, `Backlog.ArrivesInOrderAndTakesLittleMoreMemoryThanItsSize`, and the case. Its verdict depends on speed,
since a connection counts only for a second after its page.
