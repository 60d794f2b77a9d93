# Work goes where there is room

## The problem
In a closed loop every function ends up waiting for the slowest group. Machines differ by up to two times, and shards and gateways were dealt out equally. At 72 racks, two storage loops
were 98% busy while the median one was at 71%, and most of that was the cost of its frames.

Every replica must write every record, but about half of a loop's work is a gateway's: fetches, and passing appends on. Any member of the group can do that.

## Options
| | |
| --- | --- |
| The leader deals gateways, in the metalog | It knows only how late reports are, and it needs a new stored entry. Not built. |
| Each engine chooses | That is what suspicion does. An engine has few samples, and when a rack's engines disagree, their relay writes to every loop and all its frames get rarer. |
| The relay passes requests to another member, unseen | Engines would blame the wrong loop for a silence. Not built. |
| **The relay judges, and tells its engines** | It has a rack's samples, and its peers stay as few. Built: `routing/gateway_watch.cc`. |

A relay sees only the member that it uses, so it can't compare. It leaves a full one by chance, in proportion to how slow it is, and one member of a group always remains.

## What failed
- At first a relay could avoid all three members, and then used its usual one. In the simulator, with one loop at half speed, all three were soon full and avoided, and nothing had moved.
- A follower that lags refuses fetches at once, so it looked quick and kept 98,000 a second. Refusals now count as marks of congestion.

## What it gains
Single runs. Both pairs ran before refusals counted, and before engines stopped suspecting most gateways, which hid part of the effect.

| 12 racks and 12 storage nodes on virtual machines, at the peak (measured) | without | with |
| --- | --- | --- |
| machines as they came | 1.05M steps/s; append p99 973 ms | 1.11M; 654 ms. Loops took 117,000 to 323,000 fetches a second. |
| one storage machine at half speed | 0.99M | 1.00M |

In the simulator, with 12 loops and one at half speed, 45 steps a millisecond became 30 without it and 31 with it. The best possible there is 37.

So I guessed wrong about whom it helps. A loop that is grossly slow is suspected, and sheds its fetches anyway. The watch helps with those that are only somewhat slower.

## What it can't do
Work moves only within a group of three. One with a machine at half speed has five sixths of the room, and one with the busiest shared tag has a fifth more work. Evening those out needs
replicas to move by load, or groups that overlap.

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Gateways
If every relay wrote to every storage loop, that traffic would grow with the square of the cluster's size. So from six relay loops on, a relay
reaches each group of replicas through one member, its *gateway*. The relays take the members in turn, so a multiple of three loads them evenly.

The gateway answers fetches itself, as any replica may. It passes an append to the primary, in the frame that it sends there anyway, and the claim
comes back the same way. That costs two appends in three a hop.

A relay leaves a gateway that has no room: one that refuses many fetches or marks them as congested, or is twice as far away as the others. It tells its engines, which take another member of that group.
Each relay does so by chance, and comes back after some seconds, so a slow machine sheds as much as it must. While most gateways are full, none moves.

Engines choose the gateway, and the relay only follows the route. They go to the primary while they suspect the gateway.
One that refuses a fetch is suspected too, and so is one whose append was overtaken by a repeat that went straight to the primary.
