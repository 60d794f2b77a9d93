# Tests must outlast a stall

Two tests failed once in CI's sanitized stage, and never on an idle machine. Repeating one of them 300 times beside a build didn't fail it.

| test | cause | how it was shown |
| --- | --- | --- |
| a dial leaves no socket | UndefinedBehaviorSanitizer opens a pipe when it meets a new class. The dialer's new thread had one open while the test counted descriptors. | The suite's total time had a spare minute, which is that test's patience. Delaying `pipe2` and `getdents64` with `strace` gave the same failure. |
| traces show a read's way | One operation in 2,048 is traced, and most reads need no replica. | The output had four traced appends and no fetch. |

## Finding the rest
Load alone seldom stops a process for seconds, so `tools/stress.py` does: it stops one of a test's processes, or all, for up to 3 s. Of about 1,000
runs of the suites with sockets in C++, 12 failed, in 7 tests. Of about 100 runs of the suites in Python, the fault tests among them, one did.

| what failed | at fault | now |
| --- | --- | --- |
| a dial timed out while its own process was stopped | the product | The dialer goes by the clock that sequencers use, which nearly stands still meanwhile. |
| a caller that was slow to send a body that was too large got a broken pipe | the product | The server waits 30 s for the rest, and not 2. |
| a large message was lost with its connection | the test | A stalled receiver loses its connection by design. The sender must then be told, and the test sends again only if it was. |
| a frozen engine got no append, since the client's date had grown old | the test | The fake engine freezes at the append. |
| the same in an SDK's case, where the append then began after the trim that should overtake it (1 run of 3) | the test | A proxy freezes the real engine at the append. |
| a retry moved a planted lie, which comes at every nth answer | the test | Its clients are patient. |
| a timed run had no step | the tests | They lengthen the run until it has one. The skeleton's is simply longer. |

Some tests need a timeout to run out for one party and not for another. They still fail if a stall of seconds hits a window of milliseconds, such as
when a live process is asked whether it has a twin.

Stopped processes get SIGHUP when their process group is orphaned, so start the tool with `setsid` if its shell may end.
