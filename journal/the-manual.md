# What belongs in the manual

## The problem
The manual had grown to 62,700 words by `wc -w`. Each change had added its rule, its constants and its figures to a page, so the protocol pages were tables of rare cases
in the project's own words. Figures from different commits lay on seven pages. The aim was 30,000 words.

## What was tried
| option | result |
| --- | --- |
| Rearranging the pages, and adding a tutorial and a page of concepts | It gave a newcomer a way in, and left the length as it was. |
| Shorter sentences | Not taken. That is how the riddles had come about. |
| Leaving the rare cases to the code and its stories | Not taken. The tables of races say why a check exists, which is costly to work out again. |
| Invariants, a diagram and the normal path in the manual, and the rest here | Chosen. The protocol pages went from 15,000 words to 6,300. |

The text that was cut is at the end of the entry for its decision, mostly under "The rules in detail". It describes the code of its time, and isn't kept up to date.

## What stayed
The guides and the reference hardly shrank, and have about 20,000 words. Nearly every sentence there is a limit, an error or a step that a user meets. The byte formats, at 10,000 words, stayed
too: stored data has to open for good, and a new SDK needs them. Only the list of messages between nodes went, since that protocol changes with every release.

## Following the guides
Every command of the README and the tutorial was run, and a deployment on three addresses in one network namespace. They worked, with two obstacles. Pasted at once, the README's
session started its workflow before the function was listening, so the first history that a newcomer saw had connection errors. And `metalog check` reported breaches on a cluster that
had records from before the recording, where the page had mentioned `--partial` only for other writers.

## The second time, for 0.4.0
The README and `docs/` grew back to 65,900 words, because each fix again added its rare case to a page. A model that built an application from the manual alone couldn't follow some sentences, and never found `context.id`.
The aim was 40,000 words with the new features, and the result was about 38,300.

| part | before | after | what went |
| --- | --- | --- | --- |
| the README, guides and reference | 29,200 | 20,700 | Copies of `--help`, of `openapi.json` and of C++ headers. One table of methods now serves both SDKs. |
| formats | 14,300 | 5,300 | The disk layouts, and the rarer rules of a replay. |
| protocols, with the tag index | 11,500 | 6,400 | Constants and rare cases. |
| figures and benchmarks | 8,000 | 3,000 | The comparisons with older commits, which are now [an entry here](figures-of-0.3.0.md). |

This reverses the decision to keep the byte formats. A test now pins every stored struct, so a page no longer guards them, and the metalog's table of entries only repeated `ordering/entry.h`.
The second copy had also gone stale: the table of versions gave workflows' histories as 4, and their own page as 5. The client protocol stays, since an SDK can't be written from the server's structs.
The price is that a third SDK's workflows would need the TypeScript source and the shared tests as well as the page.

To find what the cuts would lose, a script matched each old sentence of the protocol pages, and of those on segments and workflows' histories, against all comments, the journal and the new pages, by its rare words. Of those that it couldn't place,
most turned out to be in a header's comment in other words. The layouts of segments and index files, the records of shared objects and some fields of workflows' records weren't, and became comments. Some constants now stand only in the code.

Tables whose cells were whole paragraphs became lists or prose. They had invited a further clause for each new case, and hid which case was the common one.

Running the pages found that the first example of the HTTP page read the wrong column of `metalog status`, and that the help of `workflows cancel` still gave the old rule for steps.

## The third time, for 0.6.0
The README and all pages under `docs/`, the protocols' included, had 47,082 words at 0.5.0 by `wc -w`, and then grew to 57,340. About 2,850 of that was new pages. Most of the rest was again a clause for each fix.
The aim was 47,000, and the result was about 46,800.

| what became of the words | about |
| --- | --- |
| cut, since another page or a command's help says the same, or they were older releases' figures that the journal has | 2,500 |
| moved to pages for developers: [the handler's protocol](../clients/handler-protocol.md), [`bench/`](../bench/README.md) and [the fault runs](../tests/faults/README.md) | 2,350 |
| moved to the journal, under "The rules in detail, as of 0.6.0" in each decision's entry, and below | 5,700 |

So only a quarter is gone from the repository. The guides' sentences were short already, and nearly each stated a fact that still holds. What could be gained was to put the rule and the safe pattern where a reader looks, and the rare case elsewhere.

Moving rare cases from the guides to the protocols' pages was not taken, since those had grown the most, by nearly half. Nor was moving the client protocol or the checker's format out of `docs/`. That would have lowered the count, and shortened nobody's reading.

A second reading of the shorter guides found several promises that had gone with the clauses around them, such as that a cancel reaches a marked step however late it begins. They were put back. `promises.md` wasn't shortened.
It also found two stale statements: the table of formats gave a backup's version as 4, and the architecture had witnesses sync after the sequencers.

## Details that left the pages for 0.6.0
These held at that release, and fit no other entry. A user hardly meets them, or is told by the message that comes with them.

- **Steps.** A step's default retries follow after 0.1 s, 0.2 s and 0.4 s, and a `backoff` is shortened by up to a quarter at random. When a step fails its run, the calls of other steps may first finish, within the function's timeout. If an inner step's `RetryAfter` outlasts that timeout, the outer one is given up, and called again after the pause. An undo waits for three timeouts if its step's call is still running in its own process.
- **Races and timers.** If several operations have finished before the code looks, the winner is arbitrary, but the same in every run. If most sequencers' clocks were ahead and have been put right, a timer may take that much longer.
- **Signals.** One whose data isn't an event and a value gets the event `(unreadable)`. After `cancel --force`, `untaken` includes a signal that a run had got but not yet acted on. A run that the cluster has called may append for a second after its workflow's erasure, and one that its owner runs for longer.
- **Bulk calls.** `retry_all` leaves out self-run workflows. The console's dialogs reach only the workflows that they have counted, if those still match.
- **Reducers.** One that crashes its process may be running in another caller's. In Python, its thread has that caller's context variables, and not its thread-local ones.
- **Queues.** A malformed job, or an ID that comes twice, refuses a whole `put_many`, and a quota counts one of new jobs as one call. A dead letter's `put` is a `duplicate` until the letter is taken.
- **Erasing.** An early `--upto` is refused if a trim has deleted one of the tag's later records, or has passed more than 16,384 that a hold keeps. It may be refused soon after the trim point, if the later records are in batches and have further tags.
- **Members.** Adding a storage node waits up to a minute for any other that has gone silent, but not for one whose process has ended. A replacement may fill the new node past 90%. In a busy cluster, `status --check` gives a restarted storage node five seconds to warm up. While the sequencers' files differ in `pinned_shards`, shards stay pinned as they were.
- **Settings.** A later change of `shards` or `f` isn't applied, and fails `status --check`. Five or more hosts get 5 sequencers, unless that would give one domain a majority that 3 don't. A changed `ca_file` counts within two minutes. `retention.ids` and `retention.chosen_ids` may be 0, which remembers none. Each sweep of a bucket reads the start of every object.
- **Dispatchers.** They append up to 250 small records a second while a limit's keys come and go, and an unfinished workflow takes 45 to 150 bytes of memory beside its ID. A trimmed record's request ID takes up to 40 bytes of disk during its window.
- **The HTTP API.** Small transactions have a reserve of memory that other tenants' large ones can't fill. `tests/http/test_fuzzed_limits.py` fuzzes every route with values at the limits of size.
