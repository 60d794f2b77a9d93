# One lost call moves a function to a failing address for good (open)

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** Failed calls are retried, and workflows go on while their function is healthy.

**Harm.** A function's name has a healthy first address, and a second that answers with errors, such as a standby gateway's 503. After one call loses its connection at the first (a restart; by the code, also a timeout), every new connection goes to the second and never returns. All of the function's workflows halt: 0 of 10 ended, with 82 calls at the gateway and no further one at the healthy server.

**How often.** Every time. It passes without the lost call.

**Cause.** 39b9a8b. `src/server/http/caller.cc:301,322` set `unanswering_`, and only another unanswered call changes it. It has no expiry, and a failure that was answered doesn't move on.

**Previous release.** Right: 10 of 10, with its binary in `METALOG_BINARY` and its SDK.

The script mounts over /etc/hosts, so it needs run.py's namespaces (`unshare --net --mount --pid --fork --mount-proc`).

**Fix.** None has been tried yet, so there is no cost.

**Test.** The case of this name, which is expected to fail.
