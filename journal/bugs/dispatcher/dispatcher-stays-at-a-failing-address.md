# One lost call moves a function to a failing address for good

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** Failed calls are retried, and workflows go on while their function is healthy.

**Harm.** A function's name has a healthy first address, and a second that answers with errors, such as a standby gateway's 503. After one call loses its connection at the first (a restart; by the code, also a timeout), every new connection goes to the second and never returns. All of the function's workflows halt: 0 of 10 ended, with 82 calls at the gateway and no further one at the healthy server.

**How often.** Every time. It passes without the lost call.

**Cause.** 39b9a8b. `src/server/http/caller.cc:301,322` set `unanswering_`, and only another unanswered call changes it. It has no expiry, and a failure that was answered doesn't move on.

**Previous release.** Right: 10 of 10, with its binary in `METALOG_BINARY` and its SDK.

The script mounts over /etc/hosts, so it needs run.py's namespaces (`unshare --net --mount --pid --fork --mount-proc`).

**Fix.** Every second retry of a workflow goes by the name's own order again, and a success there ends the avoidance. So each workflow meets both addresses, whatever the others do.
An idle connection is used only by a call that would have dialled it the same way.

**Tried in vain.** On paper: leaving an address after any failure, or after failures with no success between. A gateway's error looks like a workflow's own, so a few failing workflows could keep sending a healthy one to a paused server.

**Cost.** Reasoned. While the first address is paused, every second retry of a failing workflow waits for the timeout. A lost call closes that function's idle connections.

**Test.** The case of this name, and `dispatcher-keeps-a-paused-address` for the other side.
