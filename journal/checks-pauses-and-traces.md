# A check before a deploy, pauses that hold no process, and one trace

## The check
`workflow.check` is the ordinary replay with a recorder that writes nothing. It stops where a run would first act, which is just after the checks for changed code. So it can't disagree with a run.
It also names a workflow whose last wait the code doesn't reach. A run would let that pass, but the signal would then go unheard.

The command asks a version that is deployed, one workflow at a time. Its call has the ID under another name, so an SDK of 0.5.0 refuses it, and doesn't take it for a run.

## Pauses
By default a failing step was called 27 times in 10 s: four times in each run, and the cluster's backoff began at a tenth of a second too. Now only its first run retries it, and one run of that trial made 10 calls.

| where a chosen pause is kept | verdict |
| --- | --- |
| In the failure's note, for the dispatcher to wait out. | A signal or a failover ends it, and the workflow's other branches stall meanwhile. |
| **In a timer of the history.** | It costs a record for each failure. The count of those gives the next length, so no run needs to remember it. |

A workflow that pauses is `waiting`, so the alert for retrying workflows leaves it alone. Its suspension carries the error for `show`.

## Traces
The call has the start's `traceparent` as a header, so any middleware does the rest, and the SDKs know nothing of OpenTelemetry. The table keeps 55 bytes for each workflow that has one. `tracestate` is dropped, since it can be ten times that.
Runs are siblings under the starter's span. A signal's trace isn't linked. With OpenTelemetry's Python SDK 1.44, a Parcelwise shipment, its container and a parent gave 11 spans in one trace, over two skipped days.

The metrics by function have new names. Labels on the old ones would have changed what existing alerts compare.

## Where this meets other features
| feature | what happens |
| --- | --- |
| cancels | A cancel ends the pause of a step that it stops. A plain step waits it out. |
| limits | A pause gives up the place, and the next call needs a new one. |
| undos | They get their step's backoff, since they call the same system. |
| inner steps | They get no `backoff`. The outer function is running, so a `RetryAfter` at first waited like an inner sleep, and each timeout added a twin that waited too. Now the run suspends just before its timeout. Suspending at once would cut off whatever else the outer function is doing. |
| `attempts` | The last attempt has no pause. |
| an operator's retry | It ends a pause, but the next is still twice as long. |
| checkpoints, restarts, children | They keep the trace. A schedule has none. |
| errands | From cluster version 3 on, the order carries the trace. |
| upgrades | Below version 3 a saved table lacks the trace, so a workflow that was loaded from one loses it. So does one whose checkpoint an SDK of 0.5.0 has made. |
| tenants | A function's prefix is a label of metrics, which need no token. An admin has chosen it, as with a tenant's name. |
