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
