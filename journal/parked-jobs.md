# Jobs that await a retry are parked

## The problem
A queue's value lists every job that is open, and each round writes it whole. So a lane opens at most 4,096. In a trial, one carrier was down, its 4,096 jobs were given back for ten minutes, and no other carrier's job was delivered.

## Options
All but the last were rejected on paper.

| option | verdict |
| --- | --- |
| A higher limit. | Each round would write more, and a record has 1 MiB, which is about 35,000 jobs. |
| Copy the job to the end of the items, with its delay. | An erasure between the read and the copy leaves its data. A late acknowledgement names the old item. |
| A record for each job that points to its item. | The value must keep the items from the oldest such pointer on, with no room to list them. The job is in two places between the two appends. |
| Lists in the queue's own tag, in one batch with the value. | A hold has one floor, so every later value would stay until the retry. |
| **Lists among the items.** | Chosen. |

A full lane appends a list of the jobs that are due last, and keeps one entry for it. The entry has the number of the list's first job, so holds, splits and merges treat it as any open job, and the value's layout stays.

The list is written first, and counts only once a value names it. It has no data of its jobs and follows them in their tag. So a trim, an erasure, a deletion or a restore that takes the list has taken its jobs, and the consumer's token already has the right.

## What remains
- A list of up to 2,048 jobs takes one of 4,096 places, and frees at least 63. So a queue stops at somewhere between 260,000 and 8 million waiting jobs (calculated).
- On a full disk or over a quota no list can be written, and the old limit holds.
- An acknowledgement of a job that isn't open reads the lists whose range has it.
