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

## A second search
Later, three runs of CI in six failed by chance, each in one test. So the tests on real processes ran about 3,400 times in all, mostly under stalls, on a busy machine, and most suites were read for what depends on speed.

| what failed, or could | found by | cause | now |
| --- | --- | --- | --- |
| an old call was appended after all | stalls | The proxy held only the first attempt. After 1 s of silence the command line connects anew, and sends it again. | Every attempt is held. The first repair forgot that such a call's outcome is `unknown`, and failed again. |
| both engines counted as dead | stalls | `/healthz` says 503 for a moment after a stall. | Any answer counts as alive. |
| a repeated erasure was refused as too old | stalls | A replica slept through the erasure, a trim and 20,000 further erasures, and so [lacked its marker](bugs/erasures/wait-for-a-purge-fails-for-good.md). A pause of 2.5 s at the start reproduces it. The refusal is safe, and no erased byte stayed. | The case lets the first purge end. |
| a lost child stayed listed | stalls | The case gave the dispatcher 3 s. | Logging every wait of every case showed 37 more that gave 1 to 8 s to something that always comes. All now have at least 15 s. |
| a fault run crashes as it plans a round, or reads the cluster's version | reading | It took for granted that a healthy cluster has a leader. | It waits for one. |
| a fenced charge lands | reading | Only the first call went to the process that should hang. After a cold start of 1 s, the other would make the charge. | Calls go there until the charge has reached the bank. |
| a test loads half a file | reading | One test compiled the TypeScript SDK anew, while others used it. | It is compiled only after a change. |

A case that can't set its scene counts as skipped, so it can stop testing unnoticed. One had: its old SDK refused the workflow that the new command line started. Compare the lists of skipped cases from time to time.

Stalls found nothing in the fault runs, or in the suites in C++, where 786 sanitized runs passed.

Two kinds of test remain a new experiment each time, since their seed fixes the steps and not the races: the workflows' property tests and the fault runs. Some hundred clean runs bound their rate of failure
only loosely. When one fails, read its history, since it has found either a bug or a wrong check.

## A third search
CI failed twice more by chance. So every case that it runs was read, and the tests on real processes ran about 7,900 times, 450 of them sanitized, on a machine of 32 cores whose load was mostly 100 to 250.
Three of those runs failed. So did three of 990 runs under stalls of up to 2 s (all measured).

| what failed | cause | now |
| --- | --- | --- |
| a slowed replica wasn't whole after 60 s | The verdict was a rate. It had begun its copy only once, as it should. | The case is among the timed ones, and a story covers the bug. |
| the scrub left 765 of 900 blocks | Probably a round was under way when the damage came, and the case judged before the next. | If the first block is unrepaired, there is no verdict. |
| a polling loop wasn't stopped | After half of its timeout the run rightly suspended, and the case took that for the end. | Its function has ten minutes. |
| a late append got no new date | 21,000 other appends had to fit in the client's 10 s. | The case no longer needs them, and still fails if the client takes no new date. |
| a blocked loop lost its connection | A repair from this very search blocked it for 15 s, and an engine waits 10 s for a hello. | It blocks for 6 s. A longer time isn't always a wider margin. |
| `member add` ended before any replica had moved | Not reproduced. A newcomer whose disk seems to hang is left out of the balance, so the cluster may have looked settled. | The test is unchanged. |

In other runs, the sanitized `Scale.hot-tag` failed once: it offers a fixed rate, and with appends already taking seconds, three calls timed out. It needs about one core, and CI reserves three.
A later search confirmed that cause. The test passed 12 of 12 runs under stalls of up to 2 s, but failed 2 of 3 when three copies shared one busy core. One timed out, and the other's report crashed on a metric that a starved node hadn't given, which is mended.
`dispatcher.calls` had also failed once, and its output wasn't kept. It passed 42 runs then, and 90 more with six at a time on two busy cores under stalls of up to 1.5 s. So its cause is unknown.

Reading found about 25 verdicts with a margin of 0.2 to 5 s, none of which had failed in those runs. They now wait for a condition, have a longer timeout, or give no verdict when a case is too slow.
The limits on memory had a margin of two times or more.

Most tests ran only 5 to 8 times, and 74 racy cases about 25 times. That bounds the sum of all rates only loosely: a test that fails once in a hundred runs would probably have been missed.

### Fuzzers that repeat
A seed and a number of inputs weren't enough, because libFuzzer takes hints from comparisons, and those include addresses. Without the hints, 9 of 12 fuzzers built the same corpus twice. With fixed addresses,
so did the index's. Those of HTTP and the handshake have threads, and still differ. They passed 120,000 and 1.3 million fresh inputs, and CI gives each 3,500.

## A fourth search
CI failed once more. A case waited until a workflow was "retrying", killed its worker, and took for granted that no step was under way. But the next retry had written its claim. The product was right to halt.
Two readers had missed that, since they looked for short timeouts. Long, rare stalls had missed it too, since the window is milliseconds wide.

So the tests were read again, asking at each line what else may be running. They also ran with short, frequent stalls (`--longest 0.3 --gap 0.3`) on a busy machine. Five of the first 7,500 runs failed, and one of the next 10,200 (measured).

| what failed, or could | found by | cause | now |
| --- | --- | --- | --- |
| a cancel in a rollback halted | CI | See above. | The mock balancer lets one run through, and holds the later ones. |
| four threads hung | reading | A function may see a call time out later than the dispatcher does. | The balancer passes calls on in turn. |
| an undo overtook its charge | reading | After a cold start of 1 s, a twin gave the script its cue too early. | One call at a time goes through, until the charge has reached the bank. |
| a paused node answered | reading | SIGSTOP reaches a process's threads some milliseconds apart. | The kit waits until all have stopped. |
| a driver's long answer was cut, three times | stalls | Unbuffered `print` drops the rest of a write that a stop interrupts. | It writes through a buffer. |
| `member add` ended before any replica had moved, twice | stalls | It doesn't wait for a node that is down, and an old one was silent for 100 ms. The moves go on by themselves. | This page first said that the tests had been changed, but that change was never merged. The product was at fault, and [is mended](bugs/operations/member-add-is-done-before-any-move.md). |
| `status` forgot a twin | stalls | Only the leader's memory has the twins, and the leader changed. | The same: the test is unchanged, and [every sequencer now remembers](bugs/lifetime/status-forgets-a-twin.md). |

The case that failed in CI passed in all ten rounds under stalls, so reading and running find different things.

### Fewer experiments in each run
Each test on real processes has some small chance of failing a sound product, and the chances add up over 376 cases. Repeating a failed test would hide real races, and one of CI's failures was a real bug, so that was rejected.
Instead, the cases whose bug a story covers, or whose code has been deleted, now run only on request. One reader compared each with its story, and a second checked the pairs by their descriptions, read five, and sent four back.
The cost is that a fault in the real runtime, which the simulator replaces, may show only in the run before a release.
