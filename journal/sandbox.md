# A sandbox that skips time

Nothing let a team test a wait of three days. A second server in each SDK would have drifted from the real one, so a sandbox is the real one, with one node of each role.

## Who may move a clock
A setting or a flag could be copied into a real cluster's file, and a log's time never goes back. So `metalog sandbox run` forks its nodes, and they inherit a page of memory with the skipped time. It always founds a new cluster in a temporary folder. Other nodes don't even have the routes.

## What moves
| clock | verdict |
| --- | --- |
| The monotonic one. | Every heartbeat, lease of leadership and open request would lapse at each skip. |
| **The wall clock.** | The log's time follows it, and with that all timers and schedules. |

Two things go by the monotonic clock and must still move: the leases of locks and jobs, and a slow rate's rest. Each is told how much was skipped. A call that waits for a job or a lock looks every 0.1 s in a sandbox, so no skip needs to wake it.

## When it skips
Only the dispatcher knows that no call is open or due. Its table may lag the log, so it appends a note and reads up to that. If nothing has changed meanwhile, it skips to the next timer. So a timer that a woken workflow sets begins at the right time, and a schedule misses nothing.
The route takes a time and no length, so a repeat is harmless.

## Where this meets other features
| feature | what happens |
| --- | --- |
| retention and windows of IDs | They go by served time, which doesn't skip. |
| limits | A workflow whose limit isn't set doesn't stop the clock. |
| versions | They work, with URLs that the test serves. |
| tenants | A sandbox has no secret, and listens on loopback. |
| `kill -9` of the sandbox | Its nodes die with it, but its folder stays. |
