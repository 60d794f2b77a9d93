# A bad sector in a witness's file was never mended

**Found by:** a tester of 0.6.0, on real processes.

**How it showed:** A sector went bad in a part that the record no longer used. The node restarted and was called healthy. After a later power cut, with another node away, no sequencer led.

**Cause:** A boot read the whole file, and gave its content up once it was registered. But it kept the file, so every boot needed a leader before the witness answered.

**Fix:** A record that can be read counts, whatever lies behind it. A file with a bad sector or a failed write is made anew, on other blocks. [The design](../../sound-shards.md) has the options.

**Cost:** Making a file anew takes room, so a full disk gives up the spare file for it.

**Test:** `WitnessesFiles.AreMadeAnew*`.
