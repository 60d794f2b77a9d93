# What "now" is for a call of the API

Records, timers and the scheduler go by the log's time, on which a majority of the sequencers agree. But `idle_for` and the changes of schedules took "now" from the clock of the engine that served them. So one wrong clock [cancelled busy workflows](bugs/dispatcher/one-engines-clock-cancels-workflows-that-are-not-idle.md), and [skipped or invented a schedule's times](bugs/dispatcher/one-engines-clock-skips-and-invents-a-schedules-times.md).
The rule is now that whatever is compared with records' times, or sets a timer, takes "now" from a record.

| option | verdict |
| --- | --- |
| The time of the log's last record | It stands still while nothing is appended, which is when workflows are idle. |
| The time in the engine's copy of the metalog | Ticks move it only every ten seconds, and leave the wall clock out, so it misses an outage and a sandbox's skips. |
| The dispatcher's estimate | An engine has none before the first function or schedule. |
| A new field in the leader's status | A leader of 0.6.0 has none, so the engine's clock would have stayed as a second path. And status is slow with many engines. |
| The time of the schedule's own record | The record has the next time in it, so the format would change, and the scheduler would have to work that out. |
| Append an empty record, and read its time | Chosen. It needs no new format. |

A change of a schedule always appends, to `$workflows/clock`. A listing first waits 100 ms for any record, so on a busy log it appends nothing, and a token that may only read can cause ten small records a second on each engine. A bulk call takes the first record after its date, so its pages and repeats agree.

- **Trims and erasures.** The tag isn't held, and nobody reads an old record of it. If a trim takes the record before it is read, the call is repeated.
- **Full disks.** A listing must go on, so it takes the time of the log's last record. It then misses workflows that have become idle since, and never names a busy one. My first try timed out there, since a session tries a full shard again until its timeout. So the listing's append gets one second, and only if the log is slow, and not full, does it make another with all its time. A schedule's change fails, as its own append would.
- **A shard that is down.** A schedule's change now needs the shard of that tag too. A listing needed all shards before.
- **Restores, upgrades and quotas.** The record is an ordinary one under the dispatchers' prefix, which no quota counts. An engine of 0.6.0 goes by its own clock until it is upgraded.
- **Late attempts.** A late change appends its empty record, and is then refused as before.
- **Slow disks.** A change takes one append longer, so a pause may let one more time start.

A queue's delays still go by the engine's clock, as [the protocol](../docs/protocol/objects.md) says.
