# One fast clock made `restore --at` give an old point, or an abandoned history

**Found by:** A model that wrote none of the product, on the real programs, shortly before release 0.7.0.

**How it showed:** A storage node ran for seconds with its clock an hour ahead. `--at` a later moment gave 5 of 55 records. If those seconds followed a restore, it gave the history that the restore had abandoned.

**Cause:** [The fix for a slow clock](slow-clock-restores-past-the-mistake.md) dropped the first point that was dated too late, and all that followed it. By their dates alone, a late point before an early one looks the same whether the first clock was fast or the second slow.

**Fix:** A point has two witnesses, its writer's clock and the log's time. `--at` takes the newest point that both put before the moment. A late date hides the points after it only until the next record from before the moment, since that proves the date wrong. Where a newer point has one witness for it and one against, by over a minute, the command refuses and names both points. That happens in three ways:

- Two points with the same last record have dates in the wrong order, and neither date is before that record's.
- The log's time puts the last points before the moment, and their dates put them after it. Either their writer was ahead, or most sequencers were behind.
- A life that has had no record yet is dated before the end of the life before it.

| option | verdict |
| --- | --- |
| Go by the log's time alone | With one sequencer, one slow clock would again restore past the mistake. |
| Go by most of the later dates | One node writes nearly all points, so it would outvote the truth. |
| Bound a date by the served time | Built first, and useless: the served time moves only with ticks, which move the log's time too. |
| Let a tick prove a date wrong, as a record does | Built second, and wrong. Ticks leave the wall clock out, so after a restore or an outage an idle log's time lags, and right clocks were refused. |

It changes only which point a reader takes, so trims, holds, erasures, quotas and upgrades don't meet it, and old backups gain too.

**Cost:** One more binary search over a life's points, and an occasional `--point`. A fast clock can't be seen if it has dated every point of a restored cluster that has done nothing since. `--at` then still takes the life before. The random runs have no wrong clocks for `--at`.

**A second tester** ran outages of a day, and three lives under skewed clocks, on the real programs. The outages were right, and two things weren't:

- With slow storage clocks after a restore, a moment between the old life's last point and the restore gave the new life's first point. The third rule had applied only to moments before that last point. It now always does.
- **Still open:** If most sequencers were ahead, the log's time stays ahead, also through a restore, and hides every later point (`clocks-that-were-all-ahead-hide-later-points-from-at`). Early dates under a late log's time look just like a slow writer. Refusing both would be safe, and would refuse after every slow clock. Nothing was built.

**Test:** `WrongClocks.*`, and the cases `one-fast-clock-hides-later-points-from-at` and `fast-clock-after-a-restore-sends-at-to-the-abandoned-history`.
