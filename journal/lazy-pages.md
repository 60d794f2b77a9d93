# Pages that catch up once

With every workflow's tag held, one machine did 128,000 to 264,000 steps a second, against a million without holds. A step wrote 3.1 to 3.6 kB, of which the log needs 1.1. Each append to a tag with a [page](tag-pages.md) loaded the page and wrote it again, although reads found that record in the log's memory anyway. So [more memory](memory-from-the-machine.md) alone only put off the births.

Let *w* be the records that a tag gains while one of them stays in memory. A page now catches up once in that time, so it is written about 1 / (1 + *w*) times for a step. `bench/machine/held.py` has the loads:

| load | live shipments for a loop | *w* with 256 MiB; with 2 GiB (computed) |
| --- | --- | --- |
| machine | 30,000 | 9; 75 |
| young, appends | 225,000 | 1.2; 10 |
| grown | 56,000 | 1.2 with its own 64 MiB |

## The options
A prototype compared them on young, on six cores (measured on a busy machine, in thousands of steps a second).

| option | rate | verdict |
| --- | --- | --- |
| 0.6.0 | 110 | |
| no pages | 125 to 152 | A cold resume takes twenty reads again. |
| no page until a cold read | 84 | Cold reads make the pages anyway, at a higher price. |
| 1 GiB of the log in memory | 154 to 163 | Chosen, but a page that exists still costs as much. |
| catching up once | 102 to 121 | Little by itself. |
| **both** | **220 to 240** | Chosen. |
| catching up, and a ring of only the primary's records | 142 to 180 | Three times the *w* for the same memory. But a successor lacks the ring, and fell to 100 after a failover, and erasures would have another copy to clear. |

## The design
- **One list.** Births and catch-ups are the same thing: a tag has records that no page on the disk has, and they are about to leave memory. `Lags` has both, and one chore serves births, catch-ups and healing. It replaced the list of births, the list of pages to tend, loading a page for an append, and keeping records for a head that was still loading.
- **A page in memory** still takes a record at once. If it is pushed out, it is mostly just forgotten, since its catch-up will come anyway. The prototype wrote it then, and so wrote busy tags twice. The exception is a page that a fetch needed while it was up to date. Its tag is slow, and a second load would most likely find nothing more.
- **Resting needs no rule.** The prototype wrote all pages after half a second without appends. Healing does that already.
- **A cold loop asked the page before the index,** and so loaded pages for records that it had in memory. The prototype added a further look at the index to tell. That shortcut is now only for a page in memory that has just answered.
- **Overload.** A catch-up that has no turn before its records leave is given up, and `metalog_storage_pages_missed_total` counts it. One that lacks more than two records from the disk reads them only while few others run. Otherwise each miss would make the next catch-up dearer, and the loop would never get out of it.

## The new way to a wrong answer
A head's own cut is old, so a fill from there asks old parts of the index, only to find nothing. The lag therefore remembers the number up to which the head was whole. If that number is ever too high, a page skips records for good.

The prototype cleared the number when a link closed and when the primary changed, which is a list of cases that someone must keep whole. Now the number is a fact that never becomes false: *the head with this checksum lacks no record of this tag up to here*. It is noted only while the tag has no open link, and is used only for that head.

`LazyPages.MissNoRecordThatALinkBringsLate` and `MissNoRecordThatAnotherPrimarysOlderPagesLack` each fail with their half of the rule taken out. **The second passed without its rule, in its first three forms.** It moved the primary by dropping reports. That stalled the appends, so the loop was quiet and healed the pages before the trap was reached.
Random runs have 4 kB of the log in memory in most seeds, so lags are due all the time there, and storage compares pages' answers with the log's. No condition is decided by anything new.

## How it meets the rest
| | |
| --- | --- |
| a failover | The successor keeps its own lags. A takeover doesn't count as quiet, or the pause before it would begin a round of healing at the worst moment. |
| a boot | The lags are lost, and the log's newest part is loaded again. The primary fills the pages that are behind at the pace of one for each new entry. At first it filled them at once, which took reads from the resumes that follow a restart, though no record was leaving. Pacing by the log's position failed too, since that jumps by 4 GiB with a boot's first write. **Births that were still to come are lost,** as before, so those tags get a page with their first cold read. |
| choosing a warm primary | Most pages of busy tags are behind now, so all slots count. A replica that nobody mirrors to still gives its pages up within a minute. |
| trims | A trimmed segment leaves memory early. Once there are trims, a lag is due after half of the stored log, if that is sooner, but not before 256 MiB. |
| releases, erasures, restores, quotas | As before. A lag has no data. |
| upgrades | No format changed. Beside a primary of 0.6.0 with over half of its pages behind, an upgraded successor keeps its own pages in place of copying. |
| the check of answers | One random seed in 1,500 failed it: a page named a held tag's floor for a fetch that ended below the trim point, where the general path hadn't looked the hold up. Both are true, so the check now compares such a floor with the hold itself. |
| memory | A lag takes about 65 bytes, on the primary and the successor. At worst there is one for each record in memory. |

Reading the code showed an older flaw: a birth that had to wait for the index took the *previous* answer's "lacks records" for its own, and could give up. It now has its own.

## What it gains
Measured on a quiet machine of 32 cores, by turns with 0.6.0, on three new seeds. Young had six of its cores. No answer was wrong and no call failed. This is the commit that brought lags, before pages had gaps.

| | thousand steps/s | storage's µs | kB written (pages) | the disk, MB/s | reads | read p99, ms | longest read, s | busiest loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| machine, 0.6.0 | 265; 127; 264 | 22; 33; 22 | 3.05; 3.48; 3.07 (1.8 to 2.1) | 813; 447; 821 | 0.05 | 369; 2,181; 721 | 5.9; 9.0; 3.9 | 35 to 54% |
| machine | **609; 516; 444** | 14; 11; 12 | **1.28; 1.24; 1.37** (0.2 to 0.3) | 779; 633; 600 | 0.01 | 77; 129; 224 | 6.6; 3.5; 3.4 | 46 to 59% |
| young, 0.6.0 | 92; 69; 116 | 30; 31; 26 | 3.9 to 4.3 (2.7) | 296 to 456 | 0.65 | 201; 178; 247 | 4.3; 2.9; 0.5 | 96 to 99% |
| young, at equal memory | 141; 110; 136 | 22; 24; 23 | 3.0 to 3.2 (1.9) | 332 to 448 | 0.55 | 224; 136; 216 | 0.4; 2.2; 0.4 | 96 to 98% |
| young | **279; 172; 250** | 11; 16; 12 | 1.8 to 2.3 (0.7 to 1.2) | 391 to 512 | 0.07 | 14; 29; 13 | 0.1; 0.2; 0.1 | 80 to 97% |

By the medians, that is **2.0 times on one machine, 2.7 times on young, and 1.5 times on young at equal memory.** The disk happened to be quicker in two of 0.6.0's runs. At one pace of the disk, the bytes give 2.2 to 2.8 times (computed).
On one machine the memory was full only late in the run, so a longer one may write somewhat more. Grown, once each on a busy machine, went from 4.7 to 3.7 kB and from 0.87 to 0.73 reads, with no gain in CPU.

In the deep job with 30,000 shipments, a resume took 3.0 reads, 3.2 after a restart and 3.1 after a failover (counted once, on a busy machine). The deep rate wasn't timed.

### Postings that left memory before their records
Those runs still read the index 0.01 and 0.04 times for a step. While the log borrowed memory, the index kept a posting for each 400 bytes, and at most four more tables. But a record takes 318 bytes and has 1.2 postings, so a birth came after its oldest postings had gone. It now keeps one for each 256 bytes, and up to seven tables, which costs up to 190 MB more for a loop.
In the million appends after the first seven, the index's reads fell from 0.032 to none (counted on a busy machine, once each). Its effect on the rate wasn't timed.

## Where the time goes
Storage's CPU by `perf`, in percent, once each. These ran on two cores of a very busy machine, at an eighth of young's size and half of grown's, so they show shares and no speed.

| part | young, *w* = 10 | grown |
| --- | --- | --- |
| appends, the log and the index | 24 | 15 |
| fetches | 9 | 8 |
| pages: at each settled record | 5 | 4 |
| pages: births, catch-ups and the cleaner | 3 | 6 |
| pages: loading and answering | 5 | 12 |
| pages: writing, the mirror and the table | 2 | 5 |
| the kernel, starting disk work | 7 | 15 |
| sockets, the allocator and the rest | 23 | 17 |
| other threads, with the index's files | 22 | 18 |

No function of ours has 2%. Pools of pages and buffers four times as large left the allocator's 7% in grown as they were, and weren't kept.

| bytes written for a step | machine | grown | why |
| --- | --- | --- | --- |
| the log | 955 | 955 | Three copies of 256 bytes that don't compress, with a tag, an ID and a header. |
| the index's files; their merges | 110; nearly none yet | 113; 177 | Grown's tables are a quarter of the size. |
| pages on the primary | 85 to 145 | 960 | On one machine, mostly the shipments that outlast the memory and the tenth that is never released, each written once (reasoned). In grown, 0.58 heads of 1.65 kB, for a record of 0.3. |
| their mirror | as much again | 960 | |
| the table's journal | not counted | 113 | |

The counts of the log, the index and the journal are from runs on a busy machine.

## What stands in the way
- **On one machine, the disk's writes.** The loops are half idle, and the rate is the disk's 600 to 780 MB/s over 1.3 kB. Without any page it would be a fifth higher. The few reads that still need the disk wait behind those writes, which is the likely cause of the slowest ones. That wasn't traced.
- **In young, the loops,** at 11 to 12 µs against a limit of about 8.5.
- **Where *w* is near 1, the reads of pages.** A step has 0.34 for a cold fetch, about as many for catch-ups, and 0.1 for replays. With the kernel's part, a read and the write that follows cost nearly as much as all the rest of a step. Catching up once can't help there, since there is nothing to gather. Twice 0.6.0's rate needs more memory, or a page that takes a record without being read.
