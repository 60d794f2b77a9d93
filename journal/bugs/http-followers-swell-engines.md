# One large record for many HTTP followers swells an engine

**Found by:** a model testing tokens and limits.

**How it showed:** 3,000 HTTP callers waited on one tag, and a record of 1 MiB came. With `engine.memory` at 32 MiB, the engine grew by 120 to 225
MiB. The case allows 80.

**Cause:** A permit for a large page ends when the page is sent, so pages were fetched faster than the HTTP side's 94 sessions took them. Each session
then held a part of one, and kept the room afterwards.

**Fix:** Only in part, and the case still fails. A tenant gets no permit while the connections that were sent a large page in the last second have
more unread than a quarter of the loop's memory. A client gives the room of a large message back when it has read it. The engine now grows by 83 to 88 MiB (measured
four times, on a busy machine). Up to 32 of those are the answers that HTTP may hold. The rest was not traced.

**Cost:** A C++ client allocates for each page of over 512 KiB, and many readers of large pages wait for each other's sockets (reasoned).

**Tried in vain:** Smaller bounds alone ([unread-pages-ignore-engine-memory](unread-pages-ignore-engine-memory.md)) left 197 MiB, and with the
sessions' room given back, 163 to 182. Halving the new bound and the buffers that are kept between turns gained nothing.

**Test:** The case, which is expected to fail. Nothing else tests these two changes.
