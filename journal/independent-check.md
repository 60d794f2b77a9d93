# An independent check of the promises

`metalog check` was written beside the system, so the two could share a misunderstanding. `tests/outside` is a second
recorder and checker, by a model that had read only the promises and the user documentation: no source of the
system, and none of `metalog check`.

## The run
`tests/outside/run.py` starts a `metalog up` cluster. 18 tellers move money between accounts, through every engine: by
the Python SDK with retries, by the SDK with one attempt, and by HTTP. A transfer reads the paying account, and appends
on condition that it is unchanged, with the receiving account as a further tag. Some are batches, some are sent as twins
through two engines at once, and some are sent again later, with the same or other content. `metalog bench` runs beside them.

One auditor follows the whole log. Another reads it again 45 s later and trims behind itself, and reads the rest after a
last kill of all nodes. Every call is then judged against that log.

The faults come one after another, and the cluster must heal after each: SIGKILL, SIGTERM or SIGSTOP of up to f storage
nodes, a minority of the sequencers and an engine or relay; an empty disk on f storage nodes and that minority at once; a
kill of all nodes, also with those empty disks; a pause of most sequencers; adding, draining and removing a storage node; and
replacing a sequencer.

## The promises, and how each was tested
| promise | test |
| --- | --- |
| 1. An acknowledged append is kept | Its number has its content in the log. Both readings agree, on the benchmark's records too. |
| 2. One order, and nothing new below | Every record that any call got matches the log, `time` included. A record lies above all that was known before its call began. |
| 3. Reads are fresh | A snapshot, a `latest` or a search by ID reaches all that any client knew before it began, also for "nothing there". |
| 4. One record for an ID | IDs are unique in the log, at most one caller is told that it made the record, and a retry gets no conflict. |
| 5. No answer without a quorum | No new append and no strong read both begins and succeeds while most sequencers are stopped. |
| dense numbers, rising `time` | Both readings. |
| conditions | Each record's `if_last` is its tag's previous record. A conflict's `last` was true during the call. No account is overdrawn. |
| request IDs | `duplicate` and `id_reused` name the first record, and fit its content. |
| truthful outcomes | Each record has a call that wasn't answered `not_applied`. |
| atomic batches | They are numbered in a row, and no strong snapshot ends inside one. |
| several tags, exact reads | Each page, forward, backward, blocking or of the whole log, has exactly its range's records, with the right `next` and `more`. |
| trim | `trimmed` needs a trim and a lost record. No strong read gives a trimmed record or a shortened history, and `if_last=0` still conflicts. |
| it heals by itself | `metalog status --check` passes after each fault, with no help but restarting the processes. |
| `forget`, `beyond_tail`, size limits, unknown parameters, tokens, TLS, restoring a backup | Once each by hand, without faults. |
| a workflow's steps take effect once | `make demo`, and the first workflow of the manual: run in Python, and replayed in TypeScript. |

After each clean run, `plant.py` spoils that run's evidence in 15 ways, one at a time. The run fails unless each is reported
under the right name.

## Results
Measured on one 32-core VM that was busy with other work. A seed draws the faults, but timing differs from run to run.
`random_faults` is the project's own run, with network namespaces and power loss, on seeds that were new to it.

| shape | flags | for `outside` also |
| --- | --- | --- |
| A | none | `--storage 4 --engines 3`, with the benchmark at 20,000 steps/s |
| B | `--f 2 --sequencers 5 --storage 6` | `--engines 3 --rate 5000` |
| C | `--relays 2` | `--engines 3 --rate 5000 --storage-loops 2 --engine-loops 2 --set cluster.local_transport=unix` |

| commit | run | seed | shape | seconds | faults | calls judged | records | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 622b542 | outside | 9101 | A | 65 | 15 | 44,597 | 1,216,373 | no breach |
| 622b542 | random_faults | 81001 | A | 300 | 98 | 1,530,928 | 366,248 | no breach |
| 622b542 | random_faults | 81002 | B | 300 | 140 | 1,535,106 | 352,246 | no breach |
| 622b542 | random_faults | 81003 | C | 300 | 132 | 1,549,459 | 364,012 | no breach |
| 622b542 | outside | 9201 | A | 200 | 45 | 148,807 | 3,639,462 | no breach |
| 622b542 | outside | 9202 | B | 200 | 46 | 153,891 | 936,921 | no breach |
| 622b542 | outside | 9203 | C | 200 | 49 | 167,948 | 940,648 | no breach |
| baf5545 | outside | 9301 | A | 70 | 17 | 56,253 | 1,303,598 | no breach |
| baf5545 | outside | 9302 | B | 70 | 17 | 54,004 | 336,969 | no breach |
| baf5545 | outside | 9303 | C | 70 | 16 | 60,878 | 328,135 | no breach |
| ac79611 | random_faults | 82001 | A | 420 | 129 | 1,990,775 | 441,165 | no breach |
| ac79611 | random_faults | 82002 | B | 420 | 143 | 2,015,634 | 436,314 | no breach |
| ac79611 | random_faults | 82003 | C | 420 | 158 | 2,010,463 | 451,251 | no breach |
| ac79611 | outside | 9401 | A | 380 | 83 | 226,816 | 6,465,741 | no breach |
| ac79611 | outside | 9402 | B | 380 | 88 | 220,070 | 1,730,949 | no breach |
| ac79611 | outside | 9403 | C | 380 | 87 | 229,451 | 1,746,441 | no breach |
| 57eef80 | random_faults | 83001 | A | 170 | 53 | 915,591 | 228,330 | no breach |
| 57eef80 | random_faults | 83002 | B | 170 | 56 | 914,686 | 225,649 | no breach |
| 57eef80 | random_faults | 83003 | C | 170 | 68 | 897,379 | 222,764 | no breach |
| 57eef80 | outside | 9501 | A | 170 | 39 | 120,187 | 3,144,369 | no breach |
| 57eef80 | outside | 9502 | B | 170 | 43 | 119,444 | 805,157 | no breach |
| 57eef80 | outside | 9503 | C | 170 | 42 | 125,921 | 796,174 | no breach |

These are all the runs that were made, and 57eef80 is the code as it was frozen for the release. Every planted breach was
reported. The benchmark had no wrong answer and no error, but shed 8 to 16% of its arrivals, since the faults include whole
outages. From baf5545 on, `outside` also looks for nodes that ended by themselves before each restart, and found none.

**These runs missed a real bug.** Every commit above but the last had the one that 57eef80 fixes, which the simulator found: an
engine that had missed a `trim --forget` could serve half a history. `tests/outside` never forgets, so its clean runs
on 57eef80 say nothing about that fix.

## The manual, followed as a new user
`make demo` worked from a clean clone, on a machine that had the packages and a warm compiler cache. So did the examples of
the README and of the pages on workflows, both SDKs, the command line, HTTP, configuration and security. Two needed a fix:
- With `METALOG_ENDPOINT` set, as the workflow page asks, `metalog status` lists no engines. The HTTP page's first example then
  got an empty URL. It now passes `--dir`.
- The Python SDK's install without an index failed where `python3` wasn't Debian's own. The page now names that one.

## Not covered
- Partitions, power loss, and full, old or damaged disks were judged only by `metalog check`. A kill leaves the page cache
  intact, so `tests/outside` can't notice a missing sync. It tests promise 5 with pauses alone.
- All nodes were on one machine, and the runs took minutes.
- A trim that overtakes a call, `forget` under faults, and retention. A bank's record has at most two tags and 5 kB.
- The TypeScript SDK under faults, the Debian packages and systemd, and `pip install` with an index.
