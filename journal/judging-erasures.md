# Judging erasures

## The problem
Both checkers were weakest where the product was youngest. `metalog check` excused any append that was told `trimmed`, once its tag had an erasure and the log had one
record that nobody had seen, which is true of every fault run. It let an unanswered erasure take any later record, and so missed a late erasure that destroyed acknowledged
records. The second checker knew nothing of erasing, and no fault run in CI erased with f = 2 or with relays.

## `metalog check`
| answer | was excused if | is excused if |
| --- | --- | --- |
| a tombstone | its record's append began before some erasure had ended, and an unanswered one never ends | an erasure that had begun names its number or a later one. It must have its record's further tags. |
| data, in a strong read | no acknowledged erasure covered it | nobody had seen a tombstone for it either, or for a later record of its home tag |
| `trimmed` to an append | the log had any unseen record, or the tag had one that was seen only as a tombstone | its ID is on an erased record. Or an append with that ID got no answer, and an unseen record lies between that call's start and the erasure's number. The error's point must be a trim's. |
| `trimmed` to a read | it lay just past an erased record | that record is also one that the page would have had, and reading on from it skips no live record |

Each rule has a planted breach. Before late erasures were fixed, 15 of the simulator's first 300 seeds failed under these rules (simulated).

## The second checker
It judges every call against a first reading of the whole log, so it needs each record's data before that is erased.

| option | verdict |
| --- | --- |
| tellers erase tags of their own | The first reading lags during a fault, and would meet tombstones. Every rule would need a case for records of unknown content. |
| **the auditor erases, up to what it has read** | Chosen. It takes busy accounts, deposits and old accounts, so all the tellers' retries, scans and reads meet erasures with no new workload. |

So it never sends an erasure without `upto`. Stories cover how clients choose that number.

## Three old failures
| failure | verdict |
| --- | --- |
| The simulator's seed 43417, from bb3dd05 to 80492c8: "trimmed_before lies past the tag's floor". It passed later only because seeds drift. | A false alarm, with no erasure in it. A release named `upto` 91, the tag's last record up to there was 86, and a trim before 91 rightly ended the hold. The checker knew of a later record, 95, and took the release to stand at 91, which is no record of the tag. It now takes the last record up to `upto`. |
| `tests/outside/run.py --seed 7201 --seconds 70 --keep 6 --rate 500 --processes 1`, at 2cda94a: the benchmark had 45 appends told `trimmed` (measured once). | A fault of the product. We had blamed a rebuilt replica, but none was primary yet. All nodes were killed just after a forgetting, so clients never learned its point. Their next appends had the older date, and a primary refused every tag once a forgetting had passed that. With that rule mended, the run passes (measured once). Seed 31, for 60 s, still had 5 appends refused, 10 ms after a restart of all nodes. [An engine that had just started](pairs-of-features.md#the-date-1) is the likely cause. |
| 16 failed calls in one `--hold` benchmark, whose error wasn't recorded. | Not found. Three runs at aa8e710 with the same flags had none, on 8 cores and at half the rate. That benchmark counted `trimmed`, `conflict` and `id_reused` as wrong answers, and not as failed calls, so they were timeouts or refusals. Five more runs after 8a4fb05 had none either, overloaded on three cores (measured). The script showed only the benchmark's last line, which now has the first error. |
