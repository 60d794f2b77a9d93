# A tenant without a quota fills the disks

**Found by:** A model. It is open.

**How it showed:** One tenant appended until it was refused. Another's first append then got `disk_full`.

**Why it is open:** Only [a quota](../../docs/quotas.md) bounds what a tenant stores, and there is none by default.

**Tried:** In the last eighth of a loop's room, its primaries refused a tenant that had taken more of that part than was still free. The case then passed.
But with one small disk among three, a tenant was refused after 194 records for two tags of four, while `status` said `Healthy`. Without the rule all 400 got through.
The small disk never became full, so its primaries never moved to the replicas that had room. Refills and hurried trims also wait for a full disk.

**Left to try:** The leader, which knows every loop's room, decides when a shard is nearly full, and failovers, refills and `status` go by that too.

**Test:** The case of this name, which is expected to fail.
