# The layout, and one sense for each word

## The problem
`src/` had 21 folders side by side, and a sixth of its lines were the simulator, the checker and the load generator. `storage/replica` had 65 files with six jobs.
A design review found that `Reach` named three classes, and that "held" meant a tag's hold, an entry that isn't ordered yet, a fetch that waits, and a loop's replicas.
Many words were our own coinage where the field has one.

## What moved
| was under `src/` | is |
| --- | --- |
| `base`, `wire`, `actor`, `security` | `src/common/` |
| `ordering`, the four roles, `backup`, `runtime`, `node`, `http` | `src/server/` |
| `dispatcher` | `src/server/workflows` |
| `storage/replica` | `src/server/storage/` `replica`, `reads`, `links`, `holds`, `erase`, `trim` and `catch_up` |
| `json` | `src/client/json` |
| `node/survey*`, `bring_up`, `local_cluster`, `host_list` | `src/cli/cluster` |
| `sim` | `sim/` |
| `history`, `recording`, and their commands | `checker/` |
| `bench`, and its command | `bench/load/` |

An include names its whole path from `src/`. An include root for each of `common` and `server` would have left every include as it was, but then a file's
first lines wouldn't show which layer it leans on. Storage's new folders are one library, since a replica and its parts call each other.

## Old words and new
Entries of this journal from before this one keep the old words.

| old | new |
| --- | --- |
| held (entries that aren't settled; fetches; a loop's replicas; what a replica has) | pending; waiting; hosted; stored |
| forgotten (epochs, erasures) | compacted. Only tags are forgotten now. |
| `Reach` (in `ordering`; in the engine; in storage) | `Connectivity`; `Validity`; `Coverage` |
| `client::Dispatcher` | `Multiplexer`. The dispatcher wakes workflows. |
| frame (of a held file or the sequencers' log; of the log's cache) | chunk; line. A frame is a write to a peer. |
| draft (a file before its rename; the client's buffer) | unfinished; scratch. A draft is the log's. |
| share (of a segment) | portion. A share is a scan's. |
| loan (of a held record) | borrowing. A loan is of credit. |
| streak | sequence range, `SeqRange` |
| stretch | hint batch |
| mention; aside | pending posting; pending append |
| landmark | truncation point |
| mark (in the engine) | watermark |
| fate; `Outcome` (the entry) | outcome; `OutcomeEntry` |
| life | incarnation |
| carry, `Carrier` | copy forward, `ForwardCopier` |
| door | gateway |
| ledger; `Judge`; `Keeper` | replica log; `Admission`; `Maintenance` |

Released names stayed: the SDKs' `Mark` and its `life`, the metric `storage_kept_fates`, and the place `door` in `/trace`.

Two proposals were not taken. *Marker* stays: with mark and landmark gone it has one sense, and "last trimmed" has no plural for the code that copies them.
*Date* stays: "trim floor" would have given a second sense to a hold's floor, and calls other than appends need a date too.

## A second round of names
A later review found five types called `Lane`, three called `Mark`, and two senses each of *fence*, *turn* and *held*. In each case the sense that users see kept the word.

| old | new |
| --- | --- |
| fence (of a read) | barrier. A fence is a lock's token. |
| lane (a peer's frames; its outbox; a scan's shard; strangers' connections; the disk's line; a function's calls) | channel; mailbag; strand; `SlowQueue`; tier; `CallLine`. A lane is a queue's. |
| `Mark` (of a backup's stream; of a standby; of a transaction; of the log's format; of a page's receiver) | `Goal`; `Waypoint`; `CommitMark`; `ItemKind`; `SlotChange` |
| `Turn` (of a key; the router's) | `KeyTurn`; `FirstTries`. A turn is a loop's. |
| held (an asyncio task) | detained |

Released names stayed again: four metrics with `fence` in their names, the place `fenced` in `/trace`, the HTTP API's `turn`, and the stored `$mark/` and `$hold dropped tasks`.
