# A tenant without a quota filled the disks

**Found by:** A model.

**How it showed:** One tenant appended until it was refused. Another's first append then got `disk_full`.

**Cause:** Only [a quota](../../../docs/quotas.md) bounds what a tenant stores, and there is none by default.

**Tried first:** In the last eighth of a loop's room, its primaries refused a tenant that had taken more of that part than was still free. The case then passed.
But with one small disk among three, a tenant was refused after 194 records for two tags of four, while `status` said `Healthy`. Without the rule all 400 got through.
The small disk never became full, so its primaries never moved to the replicas that had room. Refills and hurried trims also wait for a full disk.

**Fix:** The same rule, but a log that refuses a tenant *counts as full*. So failovers, refills, trims and `status` all go by one state. Only the primary and the followers that take records ask whether it is really exhausted.
A refusal lasts until room is freed, so that the state doesn't flap. Charges shrink with what is used, so a tenant whose size is steady is never refused.
A default quota was dropped on paper: it would stop a cluster's only tenant long before the disks are full, and nothing says which held tags are its own.

**Cost:** With tokens, a cluster's only tenant is refused when 1/64 of the room is left, or up to a sixteenth of a small disk. The charges are kept in memory, so a restart gives that tenant half of the rest. The rule begins with cluster version 2.

**Test:** `LastRoom.*`, and the case of this name.
