# A tenant without a quota fills the disks

**Found by:** A model. It is open.

**How it showed:** One tenant appended until it was refused. Another's first append then got `disk_full`.

**Why it is open:** Only [a quota](../../docs/quotas.md) bounds what a tenant stores, and there is none by default.

**Test:** The case of this name, which is expected to fail.
