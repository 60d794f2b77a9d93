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
