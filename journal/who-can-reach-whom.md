# Those who fail to connect tell the leader

## The problem
A storage node came back on a new address while its name still gave the old one. It dialled the sequencers, reported, and got its
share of the primaries. No engine could dial it, so a quarter of the tags timed out for good, and `status --check` passed. The leader
judged a node only by a connection that the node had opened.

## Options
Only the last was built.

| option | why not |
| --- | --- |
| The leader dials each node back. | It tests the leader's name server and firewall, and not the engines'. It also needs a second connection beside a working one, which the roles can't ask for. |
| Engines reach the primary through a follower. | The follower can't dial it either, and has a connection only once the primary has sent it something. It also hides the fault. |
| Engines complain of appends that time out. | Overload looks the same, and failing over under overload makes it worse. |
| Loops complain of dials that fail. | |

A failed dial is evidence that slowness can't give. The complaint is a whole list, repeated every second, so it may be lost, and is
taken back by leaving the name out. A loop keeps probing whom it complains of. Otherwise the complaint would end with the failover, and
the primaries would move back. The same message gave `status` the engines and relays.

One engine with a broken name server complains of everyone. So complaints are counted, and a primary moves only to a replica that has
fewer. They are also looked at last: as one more way of being *unfit*, they would have hidden a stalled primary.

Measured with real processes, 60 tags a second for 30 s after such a restart: no append failed.

## Finding sequencers that were all replaced
A probe's answer names the sequencers if they have changed, so a loop without a leader probes storage nodes and relays in turn. The first
version did so after 2 s in any case. `AfterALongTimeWithoutALeaderNoEngineDialsTheReplicas` then counted 109 packets from engines to
replicas during a plain outage. Now a loop whose relay answers leaves the search to the relay. The answer only says whom to ask: entries are
still checked by their hash chain, and fences by the members in the metalog.

## What is left
Slow is still taken for dead above the sockets. Behind a link of 1.5 Mbit/s, an engine's append of 1 MiB succeeded in 5.9 s, but 6.6 MB
were sent, since a role can't see what waits in the kernel's buffer. The next append timed out behind those copies (measured once).

## The rules in detail
As they stood shortly before 0.3.0. The manual gives the outline.

### Who can reach whom
The leader hears a node over a connection that the node opened, so it can't tell that others can't dial it. So a loop probes
a member whose connection broke until it answers, and after two failed dials names it in the *presence* that it sends the
leader every second. Relays, and engines without relays, also probe every storage loop once. Primaries avoid the replicas that
most loops complain of, and `metalog status` names them. Presences also tell it which engines and relays are up.

A loop that has heard of no leader for 2 s, and from no relay, asks the storage nodes and relays in turn who the sequencers
are. So it rejoins even if all were replaced meanwhile.
