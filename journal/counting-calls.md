# A limit counts calls when they begin, and while they are open

Testers passed a limit in three ways, none of which needs a crash: a cold start, a function's removal, and a new limit for a longer prefix. In each, the dispatcher's count and the outside system's had parted.
No option below but the chosen ones was built, so their verdicts are reasoned.

## A turn under a rate expires
| option | verdict |
| --- | --- |
| A deadline for the claim, as a loan has. | It is the most exact. But it needs new SDKs, and each late call leaves a claim that was never called, which counts as doubt for a cancel and toward the shared claim. |
| Grant nothing while earlier calls have no claim. | One call that hangs, or one shard that is down, would shut the gate for all. |
| **Revoke the turn of a call that has no claim after a second.** | The record and the runs' rule exist already, for calls that a gateway has given up. So SDKs that are deployed obey it. |

Under a slow rate a call has half an interval. The dispatcher reads the newest records, and appends the revocation on the condition that none has come since.

Some runs always take longer, by a long replay or a platform that is cold for each call. The patience for calls that a gateway gave up grows fourfold for the whole function, but with that, a second cold start would bunch four seconds' calls.
So the exception is for one workflow and one call: none loses two turns in a row. A function that is always slow gets half of its rate, and a second stall can bunch the calls that the first one put back.

That still let the last second's calls of a stall begin together, beside the next second's own. So once a call has lost its turn, and the function has answered nothing since it was sent, every call has a second less, which is none unless the rate is slow.

| option | verdict |
| --- | --- |
| Always a quarter of a second | Every function that is slower would get half of its rate. |
| One call at a time after a revocation | A function that is always slow would get one turn a second, whatever its rate. |
| **No time while the function is silent** | Any answer ends it, and a revoked run answers at once. So one hung call costs about one turn. |

A stall that ends before its first revocation still bunches its own calls, which is up to a second and a quarter's worth. A dispatcher that dies during the stall revokes nothing.

## A limit takes its predecessor's calls over
| option | verdict |
| --- | --- |
| Shut the new gate for a timeout. | That is a minute by default, and up to a day. |
| Search the histories, as after a crash. | It finds no loans, and a heartbeat doesn't say which limits its writer had. |
| Subtract the others' bids at the old gate. | The old gate stays in use for other IDs, so the new one would starve. |
| **Each dispatcher takes places at the new gate for its own calls.** | Bids already state the places in use, so nothing new is sent. |

The new gate waits three seconds. By then each other dispatcher has read the limits and made its bid, or has been dropped, which starts a search by the new limits. Orphans and a lost dispatcher's loans have only the old gate's key, so the new gate leaves all of those places alone.

At first a call gave its place at one such gate up when it came under a third. The random runs, which now change a limit's prefix, found that in seed 8: a dispatcher that still went by the second gave that place away. So a call keeps all of them.

A new pace first reads the last reservation of each predecessor, and waits for it if it was made before those three seconds ended. A later one is for the workflows that the predecessor has kept, and would starve the new limit. As within one limit, a faster rate doesn't wait out a slower one's interval. A dispatcher that starts after the change knows of no predecessor.

## Where this meets other features
| feature | what happens |
| --- | --- |
| trims, holds and erasures | A revocation has a condition, so it follows no result and no erasure. A read that meets a trim revokes nothing. |
| restores | All functions are paused, and the dispatchers begin again. |
| upgrades | No format changes. A dispatcher of 0.6.0 neither revokes nor follows. |
| quotas | The dispatcher appends the revocation, as it does a failure. |
| late attempts | A revocation names its call's time, so it touches no later call. |
| slow disks | A claim that takes over a second to land can lose to the revocation, once for each step. |
| many engines | Only the 16 that have seats make calls. Each reads once for a call under a rate that lasts over a second. |
