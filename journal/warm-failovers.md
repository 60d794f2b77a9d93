# Pages after a failover, and behind gateways

[Tag pages](tag-pages.md) lie on a primary's disk. In the prototype a few failovers took away nearly their whole gain, and in a large cluster most fetches never reach the primary.

## A successor that mirrors the primary's files
One follower, the *successor*, keeps a copy of the primary's files of pages and of its table. It works in rounds, and only ever pulls:

1. It asks for a round. The primary ends its open stripes, and answers with its files' sizes, the slots that have changed, and how far it had settled.
2. It pulls the bytes that it lacks. The primary reads them from its disk, so the steady state and a whole copy are one piece of code.
3. Once it has the bytes and has settled as far, it takes the slots. It then repeats what it has settled since, which marks or revokes some of them again.

| option | verdict |
| --- | --- |
| The primary pushes stripes from its memory, and gaps are pulled. | It saves one bulk read for 600 steps, and needs two paths. |
| The primary sends pages, and the successor gives them addresses of its own. | A head names its chunks by address, so the successor would have to read its old head first. |
| Every follower mirrors. | The sequencers needn't know who is warm, but it writes half as much again. |
| The successor remembers, by a hash, when each tag was last touched. | A queue of the events since the last round is exact and smaller. |

### How it meets the rest
| | rule |
| --- | --- |
| erasures | A primary sends no bytes while it is purging, and says how many erasures it had purged. The successor refuses them if it knows of more. It purges its copies as it does its own files. |
| trims, holds | The successor takes slots only once it has applied the same entry of the metalog. A release that it has settled since revokes the slot again. |
| restores | The messages carry the stamp, as replication does. |
| upgrades | Nothing is sent before cluster version 3. |
| quotas, late attempts | They don't meet it. Pages have no request IDs, and count for no tenant. |
| a primary that has fewer pages | A follower with over twice as many current pages keeps its own. Otherwise a cold replica that led for a second would wipe a warm one. |
| two files with one number | After a failover, old and new primary may each have made one. A successor deletes what the primary doesn't list with the same salt, and drops the slots that name it, before it takes any file. |

## Followers' fetches
A gateway that lacks an answer in memory passes the fetch to the primary, and the answer back, in the frames that carry appends. The engine marks the fetches that may be passed on: a first try, and one that waits in the primary's line.
Any other is answered from the follower's own disk, so a dead or damaged primary costs one retry. A table of passed fetches in the follower would have needed no new field, but under load it forgets the very fetches that are repeated.
