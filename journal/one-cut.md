# A backup is exactly one cut

## The problem
Replicas never give out erased data, so a backup's pieces may lack the data of erasures that were ordered after its cut. Release 0.3.0 moved the cut past those for as long as it gained on the log, and then listed the rest for the restore to order.
The restored log then had an erasure without the appends before it. Sixteen threads that each appended an address and erased the one before left up to 15 of 16 tags with no address at all (measured, at 256 KiB a second).

## Options
| option | result |
| --- | --- |
| Move the cut without bound. | The backup never ends under steady erasures. |
| Replicas keep erased data until running backups have it, as CockroachDB's protected timestamps do. | Rejected on paper. It hands out bytes whose erasure was acknowledged. |
| Pause erasures for the whole backup. | Rejected on paper. They would wait for hours. |
| Pause them only for the last stretch. | Chosen. |

A backup now ends only if its second fence shows no erasure past the cut, and its exactness rests on that alone. The pause is a message to the leader that lapses after 200 ms unless it is renewed. So it needs no entry in the metalog, and neither a backup that dies nor a failover leaves anything behind.

After a move that isn't under half of the last, the backup lifts its rate before it pauses anything: a log that grows faster than the default rate may be an hour ahead by then, and 5 s would be spent in vain.
A rate that the operator has fixed is lifted only during the pause. A backup that still doesn't gain after the pause fails, and the previous one stays whole.

At first that half also decided when to pause and when to fail, and a backup had one pause. Both made backups fail that could have ended (simulated). One at a fixed rate, beside a log that grew at two thirds of it, spent its pause while it was far behind.
One whose pause a burst of appends had wasted failed at the very tail. Now any shorter move is a gain, and a backup may pause again from under half the distance of its last pause.

The rule for erasures that the backup never saw listed was deleted, since any erasure now moves the cut.
