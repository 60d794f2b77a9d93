# What a hold owes

A full disk's message says to release tags and trim. With many small held tags, both of those filled the disk instead, and for good. Each writes before it frees:

| what | writes, with its postings | when |
| --- | --- | --- |
| a held record's copy | the record and about 90 bytes | a trim passes it |
| its tag's head in the held file | about 260 bytes | the same |
| a release | about 160 bytes | at once |
| the head that guards the released tag's IDs | about 260 bytes | the next pass |

Those are estimates from the formats, rounded up. The bound on holds counted only the record, which for 30 bytes of data is a tenth of the whole.

## Options
1. **Refuse a release when the next checkpoint wouldn't fit,** as the report suggested. It isn't enough (reasoned). A pass must copy the oldest tags first, and the operator may release the newest, so the room is spent and nothing can go.
2. **Only count more in the bound.** That keeps holds alone from filling a disk. But plain records may fill the rest, behind the held ones, and then the trim can't get past those. The story `LetATrimReach...` has that scene.
3. **Refuse appends at the primary.** A follower with a smaller disk would still get stuck, and `status` would call a loop healthy that takes no append.
4. **Count what is owed, in the bound and as part of the reserve.** Chosen. It is one number, and adds no rule: a loop is full when its free space falls to the reserve plus what its holds owe. So the copies and the releases always fit.

## Knowing the number
Nothing counts held tags, and the hot path must not. For the log, the samples that estimate the held bytes now also give the number of records, and holds have samples of their own. For the held file, the first 64 keys show how densely the rest lie, so the count needs no stored field, and is right after a boot. Each is off by about an eighth, which the rounding and the reserve cover.

The first version took the tags from the byte samples too, and 2 of 60 drawn shapes failed: one refused holds at a quarter of the bound, and one filled its disks. A tag with one byte of data owes fifteen times its bytes in the log, so a few samples stood for half of the disk. Scanning the first keys of the holds' events was dropped too, since each shard's scan goes through all of the index's unwritten postings.

A tag that its own last record has released owes nothing, since a trim past that record copies none of it. Counting those would have taken a third of a disk of small, short workflows (reasoned).

## How it meets the rest
- **Trims** turn what is owed into the held file's bytes. **Erasures** keep every size.
- **Restores and refills** bring held files and a log, from which the same number follows.
- **Upgrades.** The holds' samples lie under a key of the index that 0.6.0 never reads. Holds that it took count fully once a trim has passed them. So a loop with millions of small held tags can be full at once after its upgrade, with the room that it had before.
- **Quotas** still count records' bytes. **Late attempts** and **slow disks** don't matter, nor do **engines**.
- **A node's loops** share a disk, so each counts [what all of them owe](bugs/lifetime/small-holds-of-several-loops-fill-their-disk.md).
- **Tag pages** count the owed room as taken, and give way.

## Results
Without the change, 7 of the 12 runs of `SmallHolds` failed. With it, all pass, and so do 300 runs with 100 further seeds. On real processes with disks of 32 MiB, holds of 20 bytes are refused at 29% in use, and releasing them all takes that to 41%. Before, it took them to 100%. On disks of 2 GiB in memory, 1,182,000 such holds were taken, at 12% in use, and all were released (one run). So the estimate is on the safe side, and a disk takes several times fewer tags of that size than it did.
