# Connections are given up after a second, and dialed in overlap

## The problem
TCP doubles its wait after each retransmission. A connection that lives through a partition stays silent until its next
try, which can be as far off as the partition was long. A lost SYN is repeated only after a second. The roles' own
retries don't help, since they queue behind the same socket.

## Options
An engine in one network namespace, and the rest of the cluster in another, with TLS. The bridge between them dropped
everything for a while, and a client asked the engine for the tail throughout. Measured, one run of each on a busy
32-core VM: seconds from healing to the first answer.

| partition, s | 0.3 | 0.7 | 2 | 4 | 8 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| keep the connection, with `TCP_THIN_LINEAR_TIMEOUTS` | 0.37 | 0.78 | 1.16 | 2.51 | 5.56 | 11.6 |
| also `TCP_USER_TIMEOUT` of 1 s, and a fresh socket every 100 ms | 0.45 | 0.53 | 0.03 | 0.07 | 0.04 | 0.05 |

The first row is today's code without the one line that sets the timeout. Linear timeouts alone were not enough.

Not built:
- **Heartbeats in the driver.** They would notice sooner, but they wake idle nodes, at a rate that grows with the
  number of connections, and they can't tell a paused process from a cut cable. The kernel's acknowledgments can.
- **A short timeout for each dial.** 100 ms would never connect over a longer round trip. Keeping the earlier sockets
  while adding fresh ones gives both.

## What it costs
A partition of under a second is still left to TCP, and lingers for about half a second. A peer that takes no bytes
for a second, with its buffers full, loses its connection and the messages in it. The protocols allow for lost messages.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Setting a connection up
A node has one port, for other nodes and for clients. A connection that begins with the bytes `16 03` and a non-zero
one is TLS. Between nodes, that is TLS 1.3 with a pre-shared key and an ephemeral key exchange. Handshakes run on two
threads of their own, and each name's look-up on another, so a loop only sees finished connections.

A connection between nodes joins two loops, and carries messages both ways. The side that dials sends a hello and
waits for the answer. Fields are little-endian, as in every message.

| type | message | fields |
| --- | --- | --- |
| 240 | hello | u32 `MNOD`, u16 version, u64 cluster ID, u64 sender's address, u64 its boot ID, u64 receiver's address |
| 241 | welcome | u64 cluster ID, u64 boot ID, a list of members, and optionally that the name is taken |
| 242 | refusal | the reason, as text |
| 243, 244 | ping, pong | u64 boot ID of a newcomer |
| 245 | stamp, which ends each frame | u32 the sender's clock in µs, optionally u32 the receiver's newest stamp plus its age, u16 busy peers |
| 246 | receiving: more has come of a message from the receiver that is slow to arrive | |

The magic word and the version open the hello in every version, and a node refuses any version but its own. A hello
to address zero asks which cluster this is: only then does the welcome list members, and the connection ends.

A loop dials when it first sends to a member. Engines and clients are never dialed. A connection stays open until it
fails, or its role no longer needs it. If two loops dial each other at
once, both send on the connection that the lower address opened. If the configuration and the metalog give a member
different addresses, both are tried in turn. A new client goes to the loop that has the fewest clients.

If a loop is dialed by a new boot of a peer that is still connected, it refuses the dial and pings the old boot. A pong proves that two
processes run under one name. The newcomer's next dial is told so, and it halts, unless the newer of the two sides' metalogs names it. With
no pong in a second, the newcomer takes the connection, and the old boot is the one that is refused.

### Failures and bounds
| when | then |
| --- | --- |
| a dial is refused | Waiting messages are dropped, and the role is told. The next dial comes after 5 ms, doubling to 80 ms. |
| a dial gets no answer | A fresh socket is tried every 100 ms, to the name's addresses in turn, for a second after the look-up. The handshake gets 3 s, or 30 s after a dial that failed. Time during which the dialing process is stalled doesn't count. The next dial begins with the next address. |
| a node acknowledges nothing, or takes nothing, for 1 s | The connection is closed, so that TCP's growing waits don't outlast a partition. |
| 32 MiB wait for a node | Further messages to it are dropped. |
| 4 MiB wait for a client | Its requests aren't read until it takes its answers. |
| a loop's clients hold 256 MiB in buffers | The connections with the largest buffers are closed, from the tenant that holds the most. |
| all but 512 files are open, or there is a client for each 4 KiB of `engine.memory` (at least 16,384) | A new client gets `overloaded`. |
| a token has 16 connections for each that the engine could still take, or fewer once only a seventeenth of its limit is left | A new client with that token gets `overloaded`. |
| a process has 16,384 inboxes, of 4 KiB each | Further clients use only their sockets. |
| a client's token expires or is revoked | Its requests, pending and new, get `unauthenticated`. It is closed 10 s later. |
| 16,384 connections have yet to say hello, or 4,096 with TLS | The oldest is closed. |
| a message's size is 0 or over 16 MiB, or a client sends what isn't a request | The connection is closed. |
| the reader of standard error stalls | 1 MiB of lines wait. Later ones are dropped, and a line then says how many. |
| no hello in 10 s | The connection is closed. |
| the role asks to start again, as after a failed sync | Its connections are closed, and it boots with a new ID after 50 ms, doubling to 5 s. |
