# A child that is forked during a Python client's TLS handshake or lookup hangs

**Found by:** Reading, as what [the first fix](python-fork-while-connecting-hangs-the-child.md) left. It had never been seen.

**How it shows:** One thread made the program's first call, and another forked within 3 ms. Over TLS, one of the first two children hung in each of three runs. By a host name, the 9th and the 156th did, and none of 300 in the third run (measured).

**A wrong guess:** that more connections would show it sooner. With three threads that connected without pause, 3,000 children were all answered. The libraries seem to hold their locks for long only while they set themselves up.

**Cause:** Python lets other threads run while OpenSSL makes a context, loads a CA file, makes a session or shakes hands, and during `getaddrinfo`. The child inherits [the locks that those hold](cpp-fork-while-connecting-hangs-the-child.md).

**Fix:** As in C++, a fork and such a stretch wait for each other. The first attempt left out the making of the context, and every first child still hung.

In both languages a fork now waits for a lookup to its end, where C++ gave up after 2 s. A lookup takes the resolver's locks again as it ends, so giving up left a window. Only a limit of a minute remains, against deadlocks with other libraries' handlers. The fork waits for lookups before it holds up any handshake, so calls on other connections go on.

**Rejected, by reasoning:** A resolver without locks, such as c-ares, would ignore the system's name services. A helper process for lookups must itself be forked.

**Cost (reasoned):** While name servers are silent, a fork waits until the resolver gives up, and new lookups wait for that fork. Requests on an open connection pay nothing.

**Limit:** C code that forks without running Python's hooks doesn't wait.

**What that left:** One child in 16,400 still hung in `getaddrinfo`. The lookup's thread takes the resolver's lock once more as it exits, and Python's `join` returns before that, unlike C++'s. Forks that were aimed at that moment hung 5 times in 44,800. A fork now waits until the kernel no longer lists the thread, and then none of 87,300 hung (all measured). A thread that never exits would do too, but newer Pythons warn at each fork of a process that has threads.

**Test:** The case of this name, which failed before, `Fork.WaitsLongerForASlowLookup`, and `test_a_fork_waits_until_the_thread_of_a_lookup_is_gone`.
