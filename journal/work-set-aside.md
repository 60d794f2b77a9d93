# Work that is set aside

Commit 782e67d has about 30 commits more than this tree: fixes, cases for some 30 open bugs, their files in `journal/bugs`, and a second measurement of the fixes' cost.
It passed lint, the fuzzers, and all plain tests and cases. In the sanitized build one story fails: `Hubs.ALostPrimaryIsReplacedAsSoonAsWithoutThem` takes 73 ms of simulated time, where 70 are allowed.
It passes with gcc, and passed in both builds at 8aee498. The cause wasn't traced. 8062b88 is the likeliest, since it changes what large clusters report.

The test was left as it is, and commit b13e8ed8 took the tree back to 8aee498. Revert that commit, find the cause, and delete this entry.
