# Following the manual of 0.4.0

## The problem
The manual had just been [cut from 66,000 words to 38,000](the-manual.md), and nobody had used the result. So a model that had read no source went from the README to a deployed saga, and then upgraded and operated clusters by the pages.
The hosts were network namespaces on three cores of a busy machine, with TLS and tokens. They ran `metalog host`, so the systemd units weren't tried. Times below are measured there, in single runs.

## A first deployment
The saga charged with `undo=`, took stock from a `State`, put a job in a `Queue` and held a `Lock`, in Python and in TypeScript.

| stumble | mend |
| --- | --- |
| The guide's token covered only the workflows, and the error said "the token may not read this tag" inside a step that names none. | The error names the tag, and the guide's token covers shared state. |
| In TypeScript, `context.step("label", (key) => labels.put(job, { id: key }))` was retried for ever, because `put` gave a `bigint`. | `put` gives no sequence number. |
| The undo of a `context.apply` that was cancelled while in doubt couldn't tell whether stock had been taken. | The SDK finishes the operation first, so the undo always gets its answer. A recipe in the guide was the other option, but the obvious undo would have stayed wrong. |
| A function with a private certificate failed, and only the reference had `ca_file`. | The guide links to it. |
| On a host without a sequencer the engine's port is 7402, where the guide said 7404. | `metalog config` prints `METALOG_ENDPOINT`. |
| For 30 hosts in six racks, `metalog config` made 211 storage loops and no relays, against the sizing guide. | Each rack gets a relay. |

## What the cut had lost
The old guides and reference were read beside the new, though not the pages on protocols and disk layouts. About 20 limits and rules went back, each as a clause.
One was missed in practice: a dead host's engine fails `status --check` until the leader has a new file, so the documented wait between restarts never ended.

The fields of `status --json` are now schemas in `openapi.json`, against which a test checks a real answer.
The full format of workflows' histories, at 3,300 words, didn't fit the manual, and only an SDK's author needs it. It is now [beside the SDKs](../clients/workflow-format.md), and the manual's page explains just what `show` prints.

## Upgrading from 0.3.0
0.3.0 wrote a cluster of three hosts with a secret of random bytes, holds past a trim, a backup, and two erasures that a stopped host hadn't purged.
It had ten unfinished workflows of each SDK: waiting, sleeping, failing, hung in a step, cancelled, past a checkpoint, and awaiting a child.

After the changelog's steps, all 20 ended as they should, with their old keys and one refund for each cancel. The erased bytes left the disks and the backup's folder, and 0.3.0's backup was restored with `--join`.
Two warnings were missing: `undo=` refunds twice if the old handler stays, and a restore brings back what was erased after the backup.

## Operating
Under 200 to 300 steps a second, these had no failed step and no wrong answer:

| change | longest step |
| --- | --- |
| Upgrade one host, roll it back, upgrade all, finalize, and try the old release again | 166 ms |
| Add three hosts, remove two, lose one and start it empty, and lose one and replace it under another name | 126 ms |

Quotas, changing the secret, and restoring to the release before a finalize also did what their pages say.

One flaw stays. `config --add` numbers nodes past the highest in the file, so it can use a removed node's name. When the retired host was started while the new one was down, it took that name, and the new node then halted.
Nothing was lost. The file doesn't know of removed names, so for now the guide says to disable retired hosts.

## Testing two new features
**A conflict's records.** Random histories mixed further tags, batches of 31 to 33, records of up to 1 MiB, holds, releases, trims, forgetting and erasures. After each change, failing appends were compared with a read.
They came from Python, TypeScript, C++ and HTTP, from both SDKs of 0.3.0, and with tokens that may not read. Of 28,930 answers, 6,745 brought records, and none was wrong, leaked a record, or was needlessly empty.
The page was wrong that an erasure always empties them: a further tag's tombstones come, as they do in a read.

**A rack's engine.** Six racks had 12 storage loops and no relays. One engine was stopped, killed, paused, cut off from the sequencers, and cut off from everything. Two histories, of 74,000 operations in all, had no breach.
That rack's clients waited at most 174 ms if the engine's process ended, and 1.0 to 1.2 s otherwise. Other racks waited at most 233 ms. A slow link wasn't tried, since the kernel lacked `netem`.
