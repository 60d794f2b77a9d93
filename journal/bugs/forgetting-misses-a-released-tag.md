# Open: a forgetting misses a released tag

**Found by.** A model acting as a tester.

**How it showed.** A held tag was trimmed before N and then released. `trim --before N --forget --wait` returned, but the tag still read as `trimmed`. It takes a higher N, and so in an idle log another append.

**Cause.** A forgetting spares a tag until the ID point has passed the trim point of its release.

**Why no server can mend it.** A call is dated by the trim point. Let one begin after the trim, with the date N, and be told `duplicate` for the held record, while a second attempt of it waits in a paused engine's socket.
The tag is released and forgotten at N, and the engine wakes. It now reads the same bytes as from a new call with that ID, whose date is N too. A tag that is new must take the new call, and one dated call must never make two records. Both can't hold.
So the date must be able to rise without a trim, which changes every client and the meaning of HTTP's `since`.

| option | verdict |
| --- | --- |
| Let the tag read as new, and go on refusing its old IDs. | That was built once, and [was a bug](../window-of-request-ids.md#a-release-after-a-forgetting): the tag could never take its first ID again. |
| Refuse the forgetting. | In a busy cluster some tag has nearly always been released since the last trim. |
| Have the cluster append a record and trim it. | That would trim the users' records from N on too. |

A second reader found that this holds for a busy log. In an idle one, the cluster could append a record, and trim it only if it gets the number N.

**Tried.** A script took those steps on a real cluster. The tag was then new, but a scan and a tag's reader that had reached N − 1, and got empty pages before, both failed with `trimmed`.
So it would stop every reader that has kept up. Any other way to raise the date moves the trim point past N too.

**Test.** The case of this name, which is expected to fail.
