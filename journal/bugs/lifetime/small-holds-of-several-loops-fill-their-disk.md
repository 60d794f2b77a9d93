# Small holds of several loops filled their disk

**Found by.** A model acting as a tester, which read the change of [what-a-hold-owes](../../what-a-hold-owes.md).

**How it showed.** Four loops shared each disk of 96 MiB. Small holds and plain records filled them until appends were refused, at 81% in use. A trim and the first releases then took them to 100%. No shard served, and neither trims nor a restart helped. With one loop the same steps worked.

**Cause.** Each loop kept free only what its own holds owed. All of them measure the same free space, so the disk kept the largest of their debts, and not the sum. The bound on holds had the same gap. The stories missed it because the simulator gives each loop a disk of its own.

**Fix.** A node's loops add what they owe into one number, as they do for their pages. That number counts in each loop's reserve and in its bound. A limit that `storage.capacity` sets is a loop's own, so only its own debt counts toward that.

Taking only the others' debts off a loop's room was weighed and dropped (reasoned). Eight loops could then owe eight ninths of the disk, and it would count as full, and stop held tags from growing, before any hold was refused.

**Cost.** A node takes about as many tiny held tags with several loops as with one. In the case that is 48,000, where it took 108,500 (one run each). Four loops had coped with such numbers if no trim came while the tags were held.

**Test.** The case of this name, which takes over a minute and so is in `timed`. `LoopsOfOneDisk.*` checks the sum and the bound, but only the case shows that a node's loops share the number.
