# The slowest of the other paths

A first run of `bench/machine/paths.py`, on a 32-core VM at a load of about 90, showed which paths cost far more
than the main job's 30 µs a step there. Each was then profiled. The gains below are from single runs under that noise,
so the profiles' shares are the better evidence.

| path | CPU | the profile showed | done |
| --- | --- | --- | --- |
| HTTP | 37 µs a request in the engine | Beast's stream set a timer for each read and write, and its serializer was costly. | One lazy timer for a connection, and a header written by hand (5a90d5e). The kernel's share rose from 47% to 61%, and one thread went from 17,000 to 26,000 reads/s. |
| two tags on every append | 78 µs | Each cut walked all open links, on the primary twice, and searched the hints again from the start for each. | Lists of the undecided and the unlogged links, and a search that resumes (e746a54). Those functions fell from 23% of storage's time to 11%. Storage's CPU a step only went from 51 to 48 µs. |
| a connection for each function | 139 µs | 76% of the engine's time is in `send`, `recv` and `epoll`. | Nothing. A Unix socket [saves a third](disk-and-socket-plumbing.md) of the engine's share. |
| 64 KiB records | 1,390 µs | Copies, checksums, and the first touch of the log's recent part. | Nothing. For each byte it is the cheapest path. |

What remains for links is flat: a record that spans shards is three entries and not one (link, record, outcome), on
three replicas each, and it allocates. Allocation is now the largest item in user space, at about 9%.
