# One reducer in a turn

An engine has no reducer, so one caller runs the operations of all who wait for a key. During a rolling deploy, an old process so [answered operations that it didn't understand](bugs/state/deploy-lets-an-old-reducer-drop-new-operations.md). A turn may therefore have only operations that are meant for its holder's code.

| option | verdict |
| --- | --- |
| Ask users to raise `version` at each change | Forgetting it loses data, and it locks the old processes out. |
| A hash of the reducer's code | It misses what the reducer calls, its constants and its closures. |
| The connection alone | One process may have two reducers for a key, and a user couldn't combine more widely. |
| A name in each call, which the SDK draws for the process and the function | Chosen. A user who can vouch for the code gives the name, as `reducer_id`. |

A call with no name, as from an SDK of 0.6.0, has its connection's. Over HTTP it has none, since a proxy shares its connections, and runs only its own operation. An engine that forwards a call passes the name on. An engine of 0.6.0 refuses that parameter, and the first one then serves the call itself.
Nothing is stored, so trims, erasures and restores don't matter. Turns go to the longest waiter, so no reducer starves, and a round doesn't pause for its answered callers if another reducer is waiting.

## What it costs a hot key
A key now takes one turn for each process that waits, where it took one for all. These are operations a second by 64 callers on one key, from `bench/objects/run.py --only one_key one_release`. They were measured in two alternating runs of 1.5 s, on four cores of a machine that was heavily loaded, so only the ratios count.

| callers | 0.6.0 | by default | with one `reducer_id` |
| --- | --- | --- | --- |
| in 64 processes | 843–857 | 58–79 | 1,070–1,324 |
| in 4 processes | 1,414–1,912 | 1,001–1,129 | 1,888–2,652 |

An earlier run, without the rule about pausing, had 3,686 against 225, and 6,639 against 2,222. So with a process for each caller, a key is as slow as with one caller.
