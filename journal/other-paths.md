# The slowest of the other paths

A first run of `bench/machine/paths.py`, on a 32-core VM at a load of about 90, showed which paths cost far more
than the main job's 30 µs a step there. Each was then profiled. The gains below are from single runs under that noise,
so the profiles' shares are the better evidence.

| path | CPU | the profile showed | done |
| --- | --- | --- | --- |
| HTTP | 37 µs a request in the engine | Beast's stream set a timer for each read and write, and its serializer was costly. | One lazy timer for a connection, and a header written by hand (5a90d5e). The kernel's share rose from 47% to 61%, and one thread went from 17,000 to 26,000 reads/s. |
| two tags on every append | 78 µs | Each cut walked all open links, on the primary twice, and searched the hints again from the start for each. | Lists of the undecided and the unlogged links, and a search that resumes (e746a54). Those functions fell from 23% of storage's time to 11%. Storage's CPU a step only went from 51 to 48 µs. |
| a connection for each function | 139 µs | 76% of the engine's time is in `send`, `recv` and `epoll`. | A Unix socket [saves a third](disk-and-socket-plumbing.md) of the engine's share. Later, [shared memory](shared-memory.md). |
| 64 KiB records | 1,390 µs | Copies, checksums, and the first touch of the log's recent part. | Nothing. For each byte it is the cheapest path. |

What remains for links is flat: a record that spans shards is three entries and not one (link, record, outcome), on
three replicas each, and it allocates. Allocation is now the largest item in user space, at about 9%.

## After the new traffic control
0.2.0 and commit 0f201b0, alternately on a quiet 32-core VM, three runs each, in thousands a second.

| path | 0.2.0 | 0f201b0 | why |
| --- | --- | --- | --- |
| a connection for each function | 77–85 | 109–120 | The engine's CPU a step fell from 46–52 to 30–33 µs. |
| 4 KiB records | 82–89 | 92–101 | |
| HTTP `latest`, one thread | 63–74 | 50–59 | A `poll` to date each request is 4% of the thread, and parsing the URL four times is 4.5%. Two runs had a p99 of 200 ms, which is unexplained. |
| HTTP appends, one thread | 38–50 | 41–45 | |
| Python, 1,000 asyncio tasks | 114–119 | 90–95 | Each call now checks for a fork, a stalled clock, a date and a restore (read, not profiled). |
| Python, `gather` | 119–142 | 103–113 | The same. |
| Node, 1,000 tasks | 250–303 | 252–355 | |

A new TLS connection's first answer takes ten times a plain one's. The guess was Nagle's algorithm, since the acceptor tunes a socket only after
its hello. It is CPU: the machine's OpenSSL configuration put P-384 first, for which OpenSSL 3.0 has only generic code. Naming X25519 in the
clients would be faster, but would override a policy that the machine's operator set, so they don't.

## HTTP's reads again
`latest` from 500 connections to one thread, for 2 s. The cluster and `wrk` shared 4 cores of a busy VM, where a request costs twice what it does
above. Builds ran alternately, three times or more. All figures are measured.

| change | what it was measured by | before | after |
| --- | --- | --- | --- |
| Accept 16 connections in a round, and not one | ms until 200 newcomers have their answers, under that load | 76–124 | 53–62 |
| | p99 in ms, of 8 and 9 runs | 32–203 | 25–60 |
| Parse the URL once, and not four times | µs of the thread for a request, with no token | 32.6–36.7 | 30.3–36.7 |
| That, and remember tokens whose signature was good | the same with a token | 39.5–46.3 | 33.3–35.9 |

In the same rounds 0.2.0 took 31.2–36.1 µs, and 32.0–39.7 with a token. So the gap is closed, as far as this noise shows. A run's first
requests come from connections that are being accepted while the others already load the thread, which is the likely cause of the p99 of 200 ms.
It hasn't come back, but it was never caught in the act.

What is left is flat: `send` is 31% of the engine's process, `recv` 8% and allocation 8%. These were not done:

- **The `poll` before each answer** (3.6%). A short read also proves a socket empty, but a request earlier. An append right after a trim on the same
  connection would then be refused as too old.
- **A connection for each function.** The engine makes one read and one write for each request (167,061 and 169,089 for 164,916), and the two with
  `epoll` are 73% of its time. Nothing can be saved while each request crosses a socket of its own.
- **A TLS connection's first answer.** The client's CPU and the engine's account for the handshake, so nothing waits. From Python it took 14.0–14.6 ms with P-384,
  and 6.1–7.4 with Debian's own OpenSSL configuration, against 1.6–2.3 over plain TCP. Loading the CA is 1.2 ms of that.
