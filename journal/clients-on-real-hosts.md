# Clients under forks, stalls, slow names and slow links

Each fault came from a script that failed against 0.2.0. Unless a figure is given, an option was weighed on paper and not built.

## Forks
Workers that uWSGI forked, or that ran an inherited asyncio loop, wrote to one socket with the same request numbers. A read
returned another tag's record. By reading, a C++ `Session` had the same fault, and a C++ `Client` hung for lack of its thread.
Request IDs were safe already: each comes from the OS.

| option | verdict |
| --- | --- |
| Python's `register_at_fork` alone, as in 0.2.0 | A fork by C code doesn't run it. It stays only to close the child's copies early. |
| compare the process ID at each entry | Chosen for Python. |
| the same in C++ | A system call for each request. |
| a counter that `pthread_atfork` raises | Chosen for C++: one load. A raw `clone` isn't seen. |
| repeat pending calls in the child | The parent could report `not_applied` for an append that the child then makes. They fail in the child. |

An asyncio transport reads before our code can look at the process ID, and closing it in the child takes the parent's socket out
of the epoll set that they share. So both Python clients now use one class of plain sockets, and asyncio only watches them.
It watches a connection only while an answer is owed: otherwise all children would spin once the engine closed the parent's.

Measured with `bench/sdk/run 1`, old and new in turn, three times, on 4 cores of a machine with a load average of 20:

| CPU for each call, in µs | 0.2.0 | now |
| --- | --- | --- |
| blocking, `gather` | 11.7, 12.4, 10.2 | 11.4, 11.7, 8.9 |
| asyncio, 1,000 tasks | 12.9, 14.2, 14.2 | 15.5, 15.8, 11.8 |
| Node, 1,000 tasks | 4.5, 7.3, 5.0 | 5.4, 6.0, 4.1 |

The spread hides any difference below about 20%.

## A blocked event loop
A step that blocked the loop for 11 s failed its sibling's append, which had not been sent.

| option | verdict |
| --- | --- |
| start the timeout at the first send | A stall during the handshake, or between two attempts, still fails the call. |
| forgive all the time since the client last ran, when an alarm is late | On a loop that is always late, nothing would time out. |
| a steady heartbeat | Wakes idle followers many times a second. |
| a clock that stands still while its alarm is overdue, with the alarm halfway to the first deadline | Chosen. Each ring moves the clock on, so calls still end. C++ lost a timer by it. |

## 4,000 calls at once
The guess was that the clients' windows were at fault. They weren't: 4,000 appends of 100 bytes or of 50 kB, or as many reads of
100 records, finish within 1.2 s in both SDKs (measured once). The timeouts came from the workflow library, which read the whole
history again for each step.

## Names
0.2.0 gave a lookup and all of a name's addresses one second together, and then began again from the start.

| option | verdict |
| --- | --- |
| double the patience after each failure | A 5 s lookup, the usual cost of one dead name server, would succeed after 12 s. |
| never give a lookup up, and let its operations try other engines | Chosen. |
| Asio's resolver | One thread for all names, which the loop's destructor waits for. |
| asyncio's `happy_eyeballs_delay` | Needs a transport, and the blocking client has no such thing. |
| Node's `autoSelectFamily` | Ends each dial when it begins the next, so a distant first address never wins. |
| race the addresses ourselves | Chosen, in all three. |

Node can't cancel a lookup, so a process that is otherwise done waits for it.

## Slow links
At 1.5 Mbit/s the kernel takes a 1 MiB append at once and needs 6 s to send it. The ping waits behind it, so the client left a
healthy engine after one second, and sent the append again.

| option | verdict |
| --- | --- |
| ask the kernel what is unacknowledged | Node can't, and a proxy or a tunnel acknowledges at once. |
| allow time in proportion to the bytes | A frozen engine would hold a large append past its timeout. |
| the engine says that part of a request has arrived | Chosen. The append takes 5.6 to 6.1 s in each client (measured once). |

Released clients drop a connection that sends what they didn't ask for, so a client asks first, once it has sent 4 KiB.

A 4 MiB page needs 22 s on that link, so no long history could be read with the default timeout. Smaller pages after a timeout
would wait behind the page that was given up. So a long read's deadline moves on while a message is arriving. A single call keeps its
timeout, since its caller chose both the size and the time.

## Pasted endpoints
The stricter parser first refused a zero byte in a socket's path, and so failed every HTTP request: the HTTP server reaches its
engine through an abstract socket. The clients' own tests had no such path, and now have one.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Failover
A client connects on first use, to the first endpoint that works. Each retry keeps the request ID, and follows a random backoff of up to 500 ms.

| what happens | what the client does |
| --- | --- |
| A connection fails or closes. | It sends that connection's operations to the next engine. |
| An engine has work and is silent. | It sends a ping after half of `silence_limit`, and leaves the engine if that isn't answered in the other half. An engine that is still receiving a request doesn't count as silent. |
| An engine answers with a retryable error. | It retries that operation on the next engine. Other operations stay, unless the engine has served nothing meanwhile. |
| An engine is cut off from the cluster. | If there are other endpoints, an attempt gets one to four times `silence_limit`. The engine then refuses it, and the client moves on. |
| A name has several addresses. | It dials one more every quarter of `silence_limit`, and keeps the first that answers. |
| A name's lookup is slow. | After `silence_limit` it tries other engines meanwhile. |
| A nearer engine works again. | It goes back. It checks a few times a second while there is traffic. |
