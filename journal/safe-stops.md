# What is safe to stop

An operator who followed `status` and `probe` could stop all appends in three ways, and a dead engine could pass `status --check`. Each check had its own idea of what the cluster needs.

## The rule
The leader judges each member and each failure domain by four needs: a majority of sequencers that can elect, one set of witnesses that answers, a quorum of each shard that the node has a replica of, and an engine.
`sequencer/admin/host_checks.h` turns those verdicts into one for a host. `probe`, the chart's hook and the simulator call it. It takes only the names from the file, and what the status doesn't show isn't safe.

| question | chosen | not chosen |
| --- | --- | --- |
| Which witnesses count? | Those of the panel as it is, since it can't change unless one of its sets answers. | The replicas of any shard, which the leader could only have chosen before the stop. |
| How does the leader know that one fails? | The witness says so, in an answer that older leaders ignore. | Its silence, which needs a timer, and would blame every node that has just restarted. |
| How is a host judged? | From its members' domains, with at most one for each role. | A command that names the nodes. It would be exact, but a leader of 0.6.0 refuses it, and the hook runs during upgrades. |
| How does the leader learn of a new engine? | It reads its file's engines every second. | Advice to restart the sequencers. Remembering every engine that was heard, which ends with the leader, and would count engines that only joined for a while. |

## How it meets the rest
It adds no entry and no stored format, so trims, holds, erasures, restores and quotas don't touch it. A slow witness counts while it answers. With 600 engines, a status looks through their names once more for each domain.

## Checks and limits
`RandomStops.ThatTheStatusCallsSafeStopNoShard` draws a cluster's shape and up to two faults, and then stops up to four nodes, domains or hosts that are called safe. Every shard that served must still serve. 720 seeds passed (simulated).

- Without the cluster's file, `status` can't tell the file's engines from those that only joined. It then calls an engine safe to stop beside any other, though only the file's call functions. Domains and `probe` don't have that gap.
- The leader hears for up to four seconds of an engine that has lost its power or is behind a relay.
- The alerts don't use these verdicts.
