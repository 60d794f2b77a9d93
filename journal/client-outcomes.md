# When the client may say "not applied"

An attempt that waits behind a connection that isn't established yet can't have arrived, so at its deadline the client
reported `not_applied`. The first version left that request in the connection's buffer, and sent it once a paused engine
finished its TLS handshake. The fault runs on real processes caught the record appearing later. The client's own tests had
not: on loopback without TLS, a connection is established or refused at once.

| option | verdict |
| --- | --- |
| say `unknown` | safe, but every append to an unreachable cluster would be in doubt |
| close the connection | operations with timeouts shorter than a handshake would keep the others from ever connecting |
| take the request out of the buffer | chosen: one pass over the buffer for each round of expiries |

The test for it holds a connection back with a listener whose backlog is full.
