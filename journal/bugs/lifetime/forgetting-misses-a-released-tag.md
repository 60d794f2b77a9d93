# A forgetting misses a released tag

**Found by.** A model acting as a tester.

**How it showed.** A held tag was trimmed before N and then released. `trim --before N --forget --wait` returned, but the tag still read as `trimmed`. It takes a higher N, and so in an idle log another append.

**Cause.** A forgetting spares a tag until the ID point has passed the trim point of its release.

**Why no server can forget it at N.** A call is dated by the trim point. Let one begin after the trim, with the date N, and be told `duplicate` for the held record, while a second attempt of it waits in a paused engine's socket.
The tag is released and forgotten at N, and the engine wakes. It now reads the same bytes as from a new call with that ID, whose date is N too. A tag that is new must take the new call, and one dated call must never make two records. Both can't hold.
So the date must be able to rise without a trim, which changes every client and the meaning of HTTP's `since`.

| option | verdict |
| --- | --- |
| Let the tag read as new, and go on refusing its old IDs. | That was built once, and [was a bug](../../window-of-request-ids.md#a-release-after-a-forgetting): the tag could never take its first ID again. |
| Refuse the forgetting. | That was built, and failed most calls in a cluster that keeps releasing tags. The numbers are below. |
| Have the cluster append a record and trim it. | That would trim the users' records from N on too. |

A second reader found that this holds for a busy log. In an idle one, the cluster could append a record, and trim it only if it gets the number N.

**Tried.** A script took those steps on a real cluster. The tag was then new, but a scan and a tag's reader that had reached N − 1, and got empty pages before, both failed with `trimmed`.
So it would stop every reader that has kept up. Any other way to raise the date moves the trim point past N too.

**Tried: a refusal.** The case also accepts a failure of the command, so a build made `--wait` fail if a tag was spared. Storage used the walk behind `metalog held` to list the released tags whose last record was below N and not forgotten.
The command asked for that list before its trim and after its wait. Appends and reads did no extra work, and the second list took 1 to 13 ms. The case and its control both passed.

Then the command ran ten times beside each of five loads, on 3 storage nodes with 2 shards and `retention.ids=1s`. In the first four, a writer held about 10 new tags a second, and released each one 100 tags later.
The last column is for a narrower rule, counted from the same runs: fail only for a tag in both lists, which was released before the command began.

| load | N | calls that failed | under the narrower rule |
| --- | --- | --- | --- |
| `release` | the tail + 1 | 9 of 10 | 0 |
| `release` | that of a plain trim 0.5 s earlier | 9 of 10 | 9 |
| `release`, with `retention.age=2s` | the tail + 1 of 4 s earlier | 10 of 10 | 10 |
| `append --release` | that of a plain trim 0.5 s earlier | 0 of 10 | 0 |
| a queue, locks and workflows | the same | 0 of 10 | 0 |

Each failed call had spared 12 to 16 tags, and its trim and forgetting had already taken effect. So both rules break a job that forgets behind the retention, in any cluster where a program keeps calling `release` on trimmed tags.
The build was dropped. A refusal in an idle log alone wasn't built: it would pass the case, but a busy log would spare the same tag in silence.

**Test.** The case of this name.

**Since then.** [A later entry](../../what-a-restore-keeps.md) has what settled this.
