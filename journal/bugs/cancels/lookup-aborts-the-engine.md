# A function whose URL has a host name aborts the engine

**Found by:** A model testing the clients, which read the dialer and then tried it.

**Promise:** A workflow's function is called as long as the log and one engine work. A function's server may close an idle connection.

**How it shows:** The function was at `http://localhost:8000/`, and a few hundred workflows began each second. When Node's server closed each connection after its answer, the engine ended within 9 s in six runs of six, with `CHECK failed: lookup->ended`. With `closeIdleConnections` once a second or ten times a second, it did so in two runs of six, of 20 to 40 s. With `127.0.0.1` in the URL it lived.

**Cause:** By reading. A name is looked up on a thread, and the dialer takes any end of its `async_wait` on an eventfd for that thread's end (src/client/dialer.cc). Asio gives a closed socket's state to the next descriptor at once, though an event for the socket may still be queued. The dispatcher drops an idle connection that the server has closed, and dials in the same handler. The queued event then ends the new wait. The C++ client has the same dialer.

**Earlier code:** a4a6fed aborts too.

**Fix.** The dialer reads the eventfd, so a stale event finds nothing and the read goes on waiting. The two other bare waits, for an inbox and for a connection to accept, already try their call and wait again.

**Cost.** One more system call for each lookup (reasoned).

**Test.** `ClientDialer.TakesNoEventOfAClosedSocketForItsLookupsEnd` closes a descriptor whose event is queued and then dials, which confirms the cause: it aborts without the fix. The case of this name passes.
