# What the code assumes of the system and its libraries

A model read the runtime, the log, the sequencers' files, TLS and the HTTP side against what each call is specified to
do. The pages opened were fsync(2), open(2), readv(2), sigaction(2) and SSL_get_error(3), each in part. The rest is from
the model's knowledge of the interfaces and of HTTP, and is only as good as that, except where a test shows it.

## Mismatches, all fixed
| assumed | in fact | effect | test |
| --- | --- | --- | --- |
| A full disk is `ENOSPC`. | A used-up quota is `EDQUOT`. | The loop took it for a failed sync and rebooted, so no trim could make room. | `SystemFailure.AUsedUpQuotaIsAFullDisk`, for the mapping only: no real quota was tried |
| A child's end raises `SIGCHLD`. | Not if it is ignored, and that survives `exec`. | Under such a parent, `metalog host` would not see a node die. | `Process.AChildsEndIsSeenThoughTheCallerIgnoredSigchld` |
| `SSL_get_error` speaks of this connection. | Only if the thread's error queue was empty before. | A stray error would close a sound connection. No code was found that leaves one. | `Tls.AnErrorThatOtherCodeLeftInTheThreadBreaksNoConnection` |
| Beast's header and body limits bound a request. | Neither covers a chunk's header or a trailer. | One connection, with no token, could take any amount of memory. | `test_a_chunk_header_that_never_ends_is_refused` |
| Beast refuses a transfer coding that it doesn't know. | It takes the body for empty, or leaves it encoded. | `Transfer-Encoding: gzip` appended an empty record, with a 201. | `test_an_unknown_transfer_coding_appends_nothing` |
| Any client may be told `100 Continue`. | Not one that speaks HTTP/1.0. | It could take that for the answer. | `test_an_old_client_is_not_told_to_continue` |

## Found sound
| topic | what must hold | how it does |
| --- | --- | --- |
| a failed sync | It may not fail again, and the data may still read back. | The loop reboots. Recovery rewrites and syncs the log's last blocks before it counts them. A sequencer boots as a learner, and its first write is a whole checkpoint. Only a full disk is retried, by writing the bytes again. |
| `fdatasync`, `RWF_DSYNC` | They cover a file's size, but not its name. | A new segment's name is synced before it is used, and new index files' before the manifest that lists them. Each boot syncs the folder first. |
| rename | The content is synced before, and the folder after. | `replace_small_file`, and `write_file` for configuration. |
| partial transfers | Any read or write may be short or interrupted. | `Transfer` goes on from where it stopped, on the ring and on threads. Sockets queue the rest. |
| `O_DIRECT` | Aligned to the device, and refused with `EINVAL` by some file systems. | Everything is aligned to 4 KiB, and the open is repeated without it. Nodes don't fork. |
| io_uring | Queues can overflow, buffers must outlive requests, and a request can fail for the ring's own reasons. | At most 256 are in flight. A boot waits for them all before its actor goes. `EAGAIN` and `ECANCELED` go to a thread, as does everything if the ring is refused. |
| epoll | Events can be stale, and `epoll_pwait2` may be missing. | Sockets don't block and are looked up by key. It falls back to `epoll_wait`. |
| signals, fork | Blocked before any thread starts. Only async-signal-safe calls before `exec`. | A `signalfd`. The child unblocks them and closes its descriptors. `SIGPIPE` and `SIGXFSZ` are ignored. |
| OpenSSL | A shared key's hash must match the suite's. A key has a limit on its records. | Both suites use SHA-256, and keys are updated by count. |
| Asio | One thread for each context, unless there are strands. | Each connection stays on its worker's thread. |
| disk jobs | They share nothing that the loop changes. | They get copies, or a table's older postings, whose fields the loop no longer writes. |

## Left as they are
- **Without direct I/O**, the kernel reports a failed write-back once for each open file. Of two durable writes in
  flight, the wrong one may get it, so the other could be reported before the reboot. That replica then counts as
  one of the f that failed.
- A device with blocks over 4 KiB, or a file system that can't sync a folder, fails at boot with the system's error.
- The HTTP side refuses a target in absolute form, which only proxies send, and doesn't insist on `Host`. It closes TLS
  without `close_notify`; every answer has a length.
