# Bounding what callers can hold

## The problem
An engine shared its memory among connections, so one token with 20 of them filled it with blocking reads. All HTTP callers were
one client with every right, whose requests nothing could take back, and whose bodies and answers had no bound. Expiry was checked
only when a request arrived. Closing a client looked at every request in the engine.

## Choices
| question | chosen | not chosen |
| --- | --- | --- |
| Who is a tenant? | A token, in one spelling. Hexadecimal has two cases, so the text itself would give one token any number of names. | Its rights: two applications with the same rights would be one tenant. |
| How is a budget shared? | Whoever takes must leave a fraction of its holding free. That needs no search and takes nothing back. | Evicting from the largest tenant. It is fair to any number of tokens, but needs a heap on the path of every request. The same rule with a factor of 1 for tenants would halve the capacity of a cluster with one token. |
| What of many tokens that all wait? | Blocking reads have a second budget. | A reserve inside the one budget: it takes from what one client could hold before. |
| How does a token's expiry reach its requests? | The driver tells the engine, which refuses each with its true outcome. The connection closes 10 s later. | Closing at once: an append that crosses the close has an unknown outcome for no reason. |
| How is a client's request found? | A list for each client, in one array of 16-byte items. | Links in the slots, which cost a miss for each neighbour. A vector for each client, which keeps its greatest size. |
| How does HTTP give up a blocking read? | At most 32 share a connection to the engine, which closes with the last of their callers. | A connection for each: three files a caller, so 6,600 callers at a limit of 20,000. Short waits in a row: a timer, and steady work for idle callers. A cancel message: a search by request number. |
| Who checks an HTTP caller's rights? | The engine, since the connection shows the caller's own token. Expiry, revocation and shares then need no second copy. | |

HTTP's TLS now uses the nodes' own channel. Asio's stream keeps buffers for every connection, and this keeps none: 4,000 idle HTTPS
connections took 33 MiB (measured once). The driver used to close the connection with the largest buffers, so a tenant with many small
hoards had others' large requests closed. It now begins with the largest tenant.

## Several tokens
With one fixed fraction, each token took most of what the last had left. Now, within the part that one token can't reach, a tenant must leave
more the less there is (`base/fair_share.h`). One token alone gets what it got before, and the rule still needs no search.

| tokens that fill the budget, each taking all it can in turn (computed) | fixed fraction | now |
| --- | --- | --- |
| 11,000 HTTP calls | 5 | 46 |
| 19,488 connections | 5 | 67 |
| 64 MiB of blocking reads | 8 | 607 |

A fixed allotment for each later token would be too small for the usual case, a second tenant with one large append. A share by rank needs a search.

## What was measured
Once each, on 4 cores of a busy VM, with a cluster of one engine and tokens.

| | 0.2.0 | now |
| --- | --- | --- |
| the longest wait of a bystander while 18,000 connections with two blocking reads each close, on different tags | 1,484 ms | 17 ms |
| the same on one tag | 1,683 ms | 6 ms |
| the engine's CPU for `GET /v1/tail` with a token, three runs | 23 to 27 µs | 22 to 24 µs |

The first version cost 31 µs. It put the token in lower case through the locale, twice for each request.

One engine then met each of these in turn. After each, `/healthz` and another tenant's append of 1 MiB succeeded.

| the crowd | greatest resident memory so far, MiB |
| --- | --- |
| 2,000 unfinished bodies of 1 MiB with no token | 58 |
| the same with a token | 173 |
| 400 callers each take a page of 4 MiB and stay, one by one and then all at once | 234 |
| 400 ask for one and don't take it | 352 |
| the same on binary connections, then 200 pages of 100 KB on each, then 2,000 unfinished messages | 708 |
| 11,000 blocking reads whose callers die, twice; 15,000 unfinished headers of 30 KB; 19,900 silent connections | 746 |

## What is left
- Dozens of tokens together can still fill a budget. Only taking back from the largest would stop any number, as [HTTP calls now do](workflows-that-lose-nothing.md#smaller-things).
- Held-back requests take turns by connection, so a tenant with many connections gets more turns.
- A TLS handshake counts as some 64 KiB. By OpenSSL's limit on a first message it can be about three times that (not measured).

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Neighbours
Credits keep a flood of appends or reads in the engine, where other clients pass it. A client that asks for more than its 4
large pages at once, while others use the engine, gets 2 at once and whole-log pages of 512 KiB, until it has stopped for 100 ms.

The driver also takes at most 256 KiB from a connection in one turn, and less, down to 32 KiB, where that would be over 1,024 requests.

### Bounds
`engine.memory` (256 MiB) sets the first two. A *tenant* is all the connections that show one token.

| what | bound | past it |
| --- | --- | --- |
| requests in flight, at 768 bytes each plus the records that they hold | a quarter of the memory. A client must leave free as much as it holds, and a quarter of what its tenant's others hold. | `overloaded` |
| blocking reads, likewise | another quarter, so they never keep out other requests | `overloaded` |
| pages or single records over 128 KiB being fetched | 8: 4 for a client, and 6 for a tenant that isn't alone | the read waits |
| a client's unread answers | 24 MiB | large reads wait, others get `overloaded` |
| smaller pages sent in one turn | 128 MiB, and four fifths of that for a tenant | `overloaded` |
| a request's time | its timeout, 5 s by default | `unavailable`, naming what it waited for |

An engine that is told to stop refuses new requests and finishes its appends. `/healthz` fails while it can't
reach a leading sequencer. That, and a request that times out meanwhile, names the sequencers that don't answer or can't vote.

## The bounds of HTTP
As they stood shortly before 0.3.0.

### Limits
These are for one engine, whose HTTP threads divide them. A token is checked before the body is read.

| what | bound | past it |
| --- | --- | --- |
| connections | 12,000, or 5/8 of the limit on open files | The oldest that has no call is closed, so `/healthz` still answers. |
| calls in progress | about 10,300 for one token, or fewer with fewer connections | 429. A token with under 47 calls still gets in, and a blocking read of the token with the most calls ends with 429 instead. |
| large bodies and answers on their way | `engine.memory`, and four fifths of it for one token. A body counts twice. | 429 |
| time to send a request, or to take an answer | 120 s, or 2 s while the same token's other calls need the room | The connection is closed. |

A read with `wait` is given up when its caller closes the connection, or even just its sending side.
