# Conflicts that bring their records

## The problem
A step's 2.5 reads take as long as its append. On 18 racks, a skeleton of the protocol went from 1.48M steps a second to 2.01M once the reads travelled beside a conditional append (measured, means of four runs).
A function can work that way only if being wrong is cheap. It used to cost a conflict and then a read.

## Options
| option | verdict |
| --- | --- |
| The clients read by themselves after a conflict | It saves no round trip, and is written three times. |
| The primary sends the records with its refusal | Its answer is only a hint, and may rest on entries that are never ordered. |
| The engine's confirming read takes the last 32 records | Most would be known already, and some on the disk. |
| **That read goes back only to `if_last`** | Built. It needs no further fetch. If the range is empty, or has a trimmed, erased or large record, a second fetch finds the last record as before. |

The caller gets all the records or none. A backward fetch that stops early has the newest ones, and a caller that applied those would skip the older.
Clients ask in their `Resume`, because 0.3.0's can't parse a longer error. Over HTTP only the plain append shows the records, since other routes append with the cluster's own rights.

Histories record them as a read of that range, so the checker needed no new rule. The simulator's clients ask for them with every conditional append.

The workflow SDKs still read after a conflict. That read also fetches the last known record again, to notice a forgetting, and was left alone.

## Measured
One busy machine, five shared cores, 20 functions, 2 s each, by turns. It has not run on many machines yet.

| | steps a second |
| --- | --- |
| one call after another | 2,722; 3,058; 2,962 |
| `--overlap` | 4,276; 5,010; 2,897 |
