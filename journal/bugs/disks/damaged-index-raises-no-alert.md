# A damaged index raised no alert

**Found by.** a model testing the operator's tools.

**How it showed.** One bit of an index file was flipped. The node logged it and rebuilt the index, and `MetalogDiskDamage` stayed quiet. A damaged held file, anchor or label, and a lost segment, were as quiet.

**Cause.** The alert read only the log's count of bad blocks. An index is mended by a reboot of its loop, which resets the actor's metrics.

**Fix.** Whatever finds a file damaged or unreadable calls `Env::note_damage`. The loop outlives its reboots, and shows `disk_recent_damage` for an hour, which the alert reads. It is a gauge because most damage is found
at a start, before a monitor has seen a counter at zero.

**Cost.** None. A restart of the process ends the alert early. A sequencer's damaged metalog file still raises none: a bad chunk there can't be told from a torn write.

**Test.** `DamageAlert.*` in tests/sim/stories/damage_alerts_test.cc, and the case.
