# Retention by age deleted everything behind a firewall

**Found by:** a model testing retention and holds.

**How it showed:** A rule dropped what was sent to the storage nodes' ports for 12 s, with `retention.age = 8s`. No call succeeded, and afterwards all
records were trimmed.

**Cause:** Storage loops open their connections to the leader themselves, so they stayed heard. So did loops whose disks hung, or that were still
loading.

**Fix:** The [test of serving](age-retention-deletes-during-an-outage.md) takes in the loops' complaints about whom they can't connect to, and a new
flag in reports for a disk that has finished no write for 2 s. Such a storage node also fails `/healthz`.

**Cost:** As there. An outage is noticed a few seconds late, and records age by that much.

**Test:** The `Ageing` stories in tests/sim/stories/progress_test.cc.
