# Changing the secret of a running cluster

## The problem
A new secret needed all nodes to restart together, and made every token and the CA certificate void at that moment. It is also the
only way to revoke a token.

## Choices
| question | chosen | not chosen |
| --- | --- | --- |
| How many steps? | Three: accept, use, retire. Nodes that are one step apart always talk. | Two, with a dialer that tries each secret and a cross-signed authority. That rests on how each client's TLS library builds a chain. |
| Where do the secrets lie? | In the one file, as a list that a command writes and that ends with a fingerprint. Half a copy is then refused. | One secret on each line: a released secret may have several lines, or be binary. A second file: two files can't be replaced at once. The metalog: nodes need the secret to reach it. |
| How does a node learn of it? | It reads the file every second, which also suits a mounted secret. It ignores one that has none of its secrets. | A signal: one more thing to send to every node, and to forget. |
| What of connections made with the old secret? | Each side proves the new secret inside them: an HMAC of TLS's exported key for that direction. One with no proof fails at its next use once the old secret is retired, since a thief could otherwise stay. | Breaking them all, which was built first and caused failovers (below). Dialing again before the break: two lines to one loop would reorder messages. |

## What was measured
The longest append of one client, in ms, beside `metalog bench --rate 10000` over TLS, on 4 cores of a busy VM: 3 sequencers, 3 storage
nodes and 2 engines, which all read one file. No run of the benchmark failed.

| | three changes in a row |
| --- | --- |
| calm | 16, 20, 24 |
| `--promote` | 23, 16, 24 |
| `--retire` | 78, 82, 47 |

That was before the proofs, when retiring broke every connection between nodes within a second. The first time five shards failed over, and the second time
the leader changed. Clients of 0.2.0 in C++, Python and TypeScript, and curl, took the file with both authorities before and after `--promote`.

With the proofs, three retirements under a light load broke no connection. Without them each broke 54 to 66, one changed the leader, and one
raised the shards' epochs by ten in all (measured, in the sanitized build).
