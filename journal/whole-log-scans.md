# Scanning the whole log without the cuts

## The problem
The starting design merges the shards by the cuts. But the metalog is compacted, so an engine has only the
newest cuts, and can't know which shard holds an old number.

## Options
| option | verdict |
| --- | --- |
| keep every cut, or fetch them | memory or a second store that grows with the log; not built |
| a cursor for each shard and a heap | needs the next record of every shard, so one dead shard stops all scans; not built |
| ask every shard for a window of numbers, and put each record at its place | chosen |

Numbers are dense, so the window is an array and a count. It is complete when the count is, whoever hasn't
answered. A shard whose newest record lies below the window isn't asked, so a follower of the live tail asks only
those that moved. The price is that one old record by number costs a fetch from every shard.

## Reading ahead
A page went through storage, the engine and the client in turn, and each waited for the others. Since 4f05a36
the engine fetches the next page of a snapshot as it sends one. Measured with `metalog bench scan`, 256-byte
records from disk, 16 shards, on a 32-core VM that other work kept at a load of 30 to 95:

| storage loops | before, records/s | after |
| --- | --- | --- |
| 3 | 0.67 to 0.86M | 0.80 to 0.94M |
| 9 | 0.66 to 0.79M | 0.77 to 1.18M |

The guess was a doubling. Storage took 1.2 µs a record and the engine 0.36, so the shards are the longest stage.
The target of 2M records/s was not met in these runs.

Later, with the same reading ahead and a load of 48, warm scans ran at 2.3 to 3.1M records/s. The engine then took 0.27 µs a
record and the three storage loops together about 0.33, and copying was the largest part of the profile. From disk it stays
near 1.1M.

## From disk
No stage was busy for more than two thirds of a cold scan, so the guess that copying was the limit was dropped. Two waits
were found. Measured on 12 cores of the same VM at a load of 15 to 35, in turn with the commit before:

| cause | cure | records/s before | after |
| --- | --- | --- | --- |
| each of the two pages in flight waited for the disk | a replica loads the window after the next (35a2bc5) | 1.3 to 1.6M | 1.7 to 2.4M |
| with 20 tags on 16 shards, some shard nearly always had more than twice an even share, so a page took 3.3 windows | a shard's share follows its last answer (db72dad) | 1.1 to 1.4M | 1.6 to 2.7M |

The first cure alone gained nothing on the second row's data. The low figures are each boot's first scan, which runs while the
nodes load their newest segments.

On a quiet VM, scanning what the main job had written went from 1.7M to between 2.2 and 2.4M with the first cure. Two of the three scans
before it ran at only 0.17M. That wasn't traced, and hasn't been seen since.

## Two hundred shards
On 600 engines and 200 shards a scan made under 0.1M records/s. The simulator gave the same order of speed, with 200 shards, two relays, round trips of
3 to 5 ms, 2% of packets up to 60 ms late, and 600,000 records of 300 bytes. Work takes no time there, so its rates show only what waiting allows.

| simulated, three scans each | a window for each page | a stream |
| --- | --- | --- |
| pages of 4 MiB | 0.15 to 0.16M records/s, 29,000 to 31,000 fetches | 1.2 to 1.7M, about 4,000 fetches |
| the same, with a tenth of the records on one shard | 0.15 to 0.20M | 1.2 to 1.8M |
| pages of 1,000 (two scans) | 0.04 to 0.05M, 120,000 to 150,000 fetches | 0.21M, which is the client's own round trip; 11,000 fetches |

The three cures came together, so their gains weren't measured apart.

| cause | cure |
| --- | --- |
| The log has 50 pages, which should take 10,000 fetches, and took three times that. A shard's answer that was cut short wasted the others', and the page read ahead too. | Only that shard is asked again, for the rest. |
| Each page waited for the slowest of 200 answers, which is the network's p99, with two pages in flight. | Each shard has its own position, and up to 32 MiB are read ahead, whatever the page's size. |
| A million records a second are 330 MB/s through one relay's loop, ahead of its other engines' answers, and their delay fed the engine's table of peers' health. | Large fetches go straight to the replicas, with a table of their own. This one is by reasoning: the simulator has no cost for bytes. |

An engine that hears nothing on that way uses its relay, so a firewall that admits only relays costs a timeout for each step of the horizon.

Hedges of large answers were a suspect, but were under 1% of the old scan's fetches in the simulator. More windows in flight was not built: it
cures only the second cause.

The stream first lost on one machine, since 32 MiB don't stay in the processor's cache. Measured in turn with `metalog bench scan`, 16 shards, everything
on 3 cores of a VM at a load of 20 to 40, in millions of records a second. Each boot's first scan is included.

| | from memory, 12 scans | mostly from disk, 8 to 16 scans |
| --- | --- | --- |
| a window for each page | 2.1 to 2.9 | 1.8 to 3.9 |
| a stream, 32 MiB ahead | 1.4 to 2.8 | |
| 256 KiB for each shard, and at least 8 MiB | 1.5 to 3.1 | 1.7 to 2.3 |
| and a replica loads six ranges ahead, not two | | 1.4 to 2.7, which the noise doesn't tell from the row above |

## Shares, prefixes and batches
| question | chosen | not chosen |
| --- | --- | --- |
| how to share | The tags are laid in a row by shard, and the row is cut evenly, so each shard is read about once. | A hash of the tag modulo the readers makes each reader ask and filter every shard. Whole shards are uneven with 3 readers on 8 shards. |
| what a prefix matches | Any of a record's tags, as reads by tag and tokens do. | The home tag only. |
| where a batch's end is kept | A spare bit of the entry's kind. | In the record's bytes, which every read would then have to clean for released clients. |
| who gets the mark | Only a scan that asks, so the answers of released programs are unchanged. | Every read: links and the tag cache would have to carry it. |

## The end of a range
A story took 12 round trips under some draws and 22 under others. The horizon moved only by a quarter of the most that it reads ahead, so a shorter rest was read page by page, with a fetch from every
shard for each. The step is now a quarter of what is left. Simulated.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Reads of the whole log
A scan asks the shards for their records in a range of numbers, and merges the answers. Numbers are dense, so it goes on while it has
the next one, even if a shard that has none of them is down. A shard whose answer is cut short is asked for the rest.

The engine keeps a scan's *stream* between its pages, and reads ahead by twice what has been read so far, up to 32 MiB with many shards. So a slow shard
holds the reader up only when all of that is used, and the size of a page doesn't matter. All streams share an eighth of `engine.memory`.
Large fetches go straight to the replicas, past the relay, and have their own table of peers' health.
