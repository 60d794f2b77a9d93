# Who decides what is deleted, and by which clock

Four failures on real clusters showed that retention trusted things that were local, or guessed.

| seen | cause |
| --- | --- |
| A sequencer that had missed a change from 8 s to 30 days came to lead, and trimmed 100 of 100 records. | The leader used its own file. |
| A backup older than `retention.age` was erased within 3 s of its restore. | Age was the wall clock less the cut's time. |
| After one append under clocks that were a year ahead, nothing was trimmed, and records' times stood still. | A cut's time never decreases. |
| The disk filled when records grew, and when one client appended 256 bytes at a time. | The trim point came from an average record size, which lagged and left padding out. |

## The settings
| option | verdict |
| --- | --- |
| a command that sets the retention | Editing the files and restarting is how released versions do it, and must go on working. |
| the leader takes the longest of the followers that it hears | The one with the long setting may be down just then. |
| each sequencer's declaration is in the metalog | Chosen. It costs one entry for each boot. A dead sequencer blocks a shorter retention until it is removed, which errs on the safe side. |

The policy could have ridden on each reply to an append, but pins are lists and those replies are on the hot path. So the leader asks.
Pins have no longest value, and dropping them during a dispute would itself move data, so the last agreed ones stay.

## The served time
A field in every cut would cost bytes on the hottest entry, and an idle cluster makes no cuts. A tick at most ten times a second does both
jobs, and takes the timeline's upkeep out of applying a cut. It runs on the clock that stands still while the process doesn't.

"Serving" can't mean that every shard takes appends: full disks would then stop the retention that empties them, and so would one dead
shard. It means that the leader hears enough replicas of at least half of the shards, the test by which it already keeps the lead.
The price is that a dead shard's records age while the others serve.

Old metalogs could have started every record's age at the upgrade. That would hold up to twice the data for one age, and fill disks that
were sized for one. So they keep the ages that they had at their last cut.

## A record's time after a clock that was ahead
| option | verdict |
| --- | --- |
| stand still, as before | No deadline that goes by the log passes. |
| step back | It breaks a released promise. |
| keep an offset to the wall clock | Outages would count, but a clock that boots in 1970 and is then set would put the log decades ahead. |
| run on at 99.9% of the monotonic clock | Chosen. An outage isn't counted while the log is ahead. |

My first version anchored the wall clock's reading to the turn's monotonic time. A process that is paused between those two readings would
have put the log ahead by the pause. The anchor is now taken in the next turn.

## The size
| option | verdict |
| --- | --- |
| trim until the disks shrink | They shrink seconds later, so it overshoots. |
| each loop keeps its share of the size | With one busy shard of 16, far less than the size is kept. |
| each loop reports what it would need after a trim | Chosen. The points thin out toward the new end, and the leader uses a lower bound, so it may take a few rounds but never trims too much. |

Two more causes lay behind the estimate. Segments of 64 MiB can't hold a size of 8, so they now follow the size. Landmarks were spaced
by entries, so after many small records all the large ones lay between two of them, and could only go together. They are now spaced by bytes too.

With a size of 8 MiB and one client appending 256 bytes at a time, a node's log now stays between 9.4 and 10.3 MiB, and its folder at 15
(measured once, over 16,000 appends on tmpfs). Before, it had reached 48 MiB with nothing trimmed.

The index isn't counted. Its markers outlast any trim, so counting them could delete every record and still not reach the size.

## A shard that is down
Space is freed only once every shard has said that no open link needs a trimmed record, so one dead shard stopped it for all. A shard whose last report
showed no open link now counts as having said so for every later trim. That covers only loads with few tags across shards, and only until the next election.

The rest is not built. It needs three things: the home shards copy the numbers of the records that were linked to the dead shard into their checkpoints before
they free them; live shards keep their open links to its records below their bases; and a rebuilt replica copies both with the markers. Request IDs can't stand
in for those numbers, since another attempt with the same ID may have had other tags. Guessing is no option either: the outcome decides a tag's last number.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Trim and retention
A trim takes effect with its entry. Each replica then frees its own space.

| retention | trims | keeps too much |
| --- | --- | --- |
| by age | up to 64 times in each age, by the served time | up to 7% of the age and 0.3 s |
| by size | to the highest point after which the disks surely still hold the size | about two segments on each loop |

For the size, each storage loop reports how many bytes of segments it would still need after a trim, at a few trim points. That
counts padding and links. The leader divides each loop's bytes by the live copies of its shards, and adds them up.

### Policy
The settings that delete or move data are `retention.*`, `sequencer.rebuild_after` and `pinned_shards`. The leader asks each
new boot of a sequencer for those of its file, and puts this *declaration* into the metalog. It trims nothing while it waits for one.

| setting | what applies |
| --- | --- |
| each limit of the retention | The longest that a member has declared, also one that is down. None while a member has declared nothing. |
| `rebuild_after` | The longest. |
| pins | The last on which all agreed. |

### Time
| clock | is | used for |
| --- | --- | --- |
| served time | The leaders' monotonic time, while they ran, heard of an engine, and heard f+1 replicas of at least half of the shards. | retention |
| a record's time | The time that a majority of the sequencers' wall clocks have reached, or the leader's own if that is within a second of it. | clients |

A *tick* puts both into the metalog, 64 times in each age, and between 0.1 and 10 s apart. A new leader goes on from there, so it
can only make records younger.

A minority of wrong wall clocks changes nothing. If most were ahead while records were appended, later records' times are ahead too,
since they never decrease. They keep running at 99.9% of the monotonic clock until the wall clock has caught up, so their differences
are still durations. Until then they leave outages out.
