# What the code assumes of the system and its libraries

A model read the runtime, the log, the sequencers' files, TLS and the HTTP side against what each call is specified to
do, in two passes. The second held the file, socket, TLS and HTTP code against the sources below.

| topic | opened |
| --- | --- |
| files | fsync(2), and the parts of write(2), open(2), readv(2), rename(2), close(2), flock(2) and readdir(3) that apply (man-pages 6.03) |
| sockets, signals | parts of accept(2), epoll(7) and sigaction(2) |
| io_uring | io_uring_submit(3), and parts of io_uring_enter(2), io_uring_setup(2) and io_uring_queue_init(3) |
| OpenSSL | SSL_read, SSL_write, SSL_shutdown, SSL_key_update, SSL_CTX_set_verify and SSL_CTX_use_psk_identity_hint, from `doc/man3` of its repository at several versions before ours; part of SSL_get_error(3) |
| Asio, Beast 1.81 | parts of the installed `ssl/stream.hpp`, `ssl/detail/write_op.hpp`, `ssl/detail/impl/engine.ipp`, `impl/write.hpp`, `flat_stream.hpp` and `basic_parser.ipp` |
| HTTP | the sections on the request line in the working group's draft of HTTP/1.1 (`httpwg/http-core`); RFC 9112's rule on closure alerts, only as others quote it |

The rules on `100 Continue`, transfer codings and trailers, on what is safe between `fork` and `exec`, and on a shared key's
hash are from the model's knowledge, and are only as good as that and their tests. No database library is used: the index
is our own, on the same file calls.

## Mismatches, all fixed
| assumed | in fact | effect | test |
| --- | --- | --- | --- |
| A full disk is `ENOSPC`. | A used-up quota is `EDQUOT`. | The loop took it for a failed sync and rebooted, so no trim could make room. | `SystemFailure.AUsedUpQuotaIsAFullDisk`, for the mapping only: no real quota was tried |
| A child's end raises `SIGCHLD`. | Not if it is ignored, and that survives `exec`. | Under such a parent, `metalog host` would not see a node die. | `Process.AChildsEndIsSeenThoughTheCallerIgnoredSigchld` |
| `SSL_get_error` speaks of this connection. | Only if the thread's error queue was empty before. | A stray error would close a sound connection. No code was found that leaves one. | `Tls.AnErrorThatOtherCodeLeftInTheThreadBreaksNoConnection` |
| Beast's header and body limits bound a request. | Neither covers a chunk's header or a trailer. | One connection, with no token, could take any amount of memory. | `test_a_chunk_header_that_never_ends_is_refused` |
| Beast refuses a transfer coding that it doesn't know. | It takes the body for empty, or leaves it encoded. | `Transfer-Encoding: gzip` appended an empty record, with a 201. | `test_an_unknown_transfer_coding_appends_nothing` |
| Any client may be told `100 Continue`. | Not one that speaks HTTP/1.0. | It could take that for the answer. | `test_an_old_client_is_not_told_to_continue` |
| `async_write` sends every buffer or fails. | It also succeeds when a step writes nothing. Beast's TLS wrapper does that for an empty buffer followed by one over 16 KiB, which is what is left after the header. | Over HTTPS, no larger body was ever sent. The first pass missed it, and a run from outside found it: no test spoke HTTPS. | `Https.AnAnswerOfManyRecordsArrivesWhole` |
| An answer with a length needs no `close_notify`. | A server must try to send one. | A client that read to the end got a TLS error. | `Https.TheServerSaysThatItCloses` |
| Only proxies get a whole URL as the target. | Every server must accept one, and prefer its host. | It was refused. | `test_a_whole_url_is_a_target_and_names_the_host` |
| A parsed message's fields are its header's. | Beast adds a trailer's. | A trailer could give the request ID or the token, unseen by a proxy that checks headers. | `test_a_trailer_is_no_header` |

## Found sound
| topic | what must hold | how it does |
| --- | --- | --- |
| a failed sync | It may not fail again, and the data may still read back. | The loop reboots. Recovery rewrites and syncs the log's last blocks before it counts them. A sequencer boots as a learner, and its first write is a whole checkpoint. Only a full disk is retried, by writing the bytes again. |
| `fdatasync`, `RWF_DSYNC` | They cover a file's size, but not its name, and the flag covers only its own call's bytes. | Each part of a short write carries the flag. A new segment's name is synced before it is used, and new index files' before the manifest that lists them. Each boot syncs the folder first. |
| rename | The content is synced before, and the folder after. | `replace_small_file`, and `write_file` for configuration. |
| partial transfers | Any read or write may be short or interrupted. | `Transfer` goes on from where it stopped, on the ring and on threads. Sockets queue the rest. |
| `O_DIRECT` | Aligned to the device, and refused with `EINVAL` by some file systems. | Everything is aligned to 4 KiB, and the open is repeated without it. No file is opened both ways, and nodes don't fork. |
| io_uring | Queues can overflow, buffers must outlive requests, and a request can fail for the ring's own reasons. | At most 256 are in flight. A boot waits for them all before its actor goes. `EAGAIN` and `ECANCELED` go to a thread, as does everything if the ring is refused. |
| epoll | Events can be stale, and `epoll_pwait2` may be missing. | Sockets don't block and are looked up by key. It falls back to `epoll_wait`. |
| signals, fork | Blocked before any thread starts. Only async-signal-safe calls before `exec`. | A `signalfd`. The child unblocks them and closes its descriptors. `SIGPIPE` and `SIGXFSZ` are ignored. |
| OpenSSL | A shared key's hash must match the suite's. A key has a limit on its records. | Both suites use SHA-256, and keys are updated by count. |
| `SSL_write_ex` | It writes all or nothing, unless partial writes are enabled. Asio enables them. | Nodes leave them off, and write to a buffer that never blocks. The client and the HTTP side go on from the count. |
| `SSL_read_ex` | It returns one record at most, and may have to write. | It is repeated until the input is used up, with room for a whole record. What it writes is sent, also after a failure. |
| verification | A client goes on after a bad certificate unless it asks for `SSL_VERIFY_PEER`. A server goes on without a shared key that it doesn't know. | Clients ask for it, and check the name. A dialing node trusts no authority, and a peer counts as a node only on a resumed session. |
| `accept` | It may return a network error of the new socket. | Those end the round, and the listener stays watched. |
| Asio | One thread for each context, unless there are strands. | Each connection stays on its worker's thread. |
| disk jobs | They share nothing that the loop changes. | They get copies, or a table's older postings, whose fields the loop no longer writes. |

## Left as they are
- **Without direct I/O**, the kernel reports a failed write-back once for each open file. Of two durable writes in
  flight, the wrong one may get it, so the other could be reported before the reboot. That replica then counts as
  one of the f that failed.
- A device with blocks over 4 KiB, or a file system that can't sync a folder, fails at boot with the system's error.
- The HTTP side doesn't insist on `Host`, and answers an overlong target with 413, not 414. Programs may rely on both.
- Nodes and the C++ client close TLS without `close_notify`, as does the HTTP side after a timeout or when the client
  closes first. Every message has a length, and a lost connection leaves its requests unknown either way.
- A folder's name is synced in its parent only by the process that makes it. A kill between those two calls, and a power
  loss before the file system commits by itself, would lose that one replica.
