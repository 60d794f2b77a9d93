# A damaged witness offered its older record as if that were all

**Found by:** a review of 0.6.0's code, and then shown by a story.

**How it showed:** Every sequencer lost the last cut. Of its two witnesses one was late, and the other's newest file had a flipped bit. The election went on without the cut, and another entry took its place (simulated).

**Cause:** A file with a bad checksum was taken for a torn write, which was never confirmed.

**Fix:** A file has its record twice. One whose front lacks the format makes the witness blank, since no tear does that. [The design](../../sound-shards.md) has the options.

**Cost:** Each of a witness's writes has twice the bytes.

**Test:** `LostChunksAndADamagedWitness.*`. `WitnessesFiles.CountThoughAPowerCutHasTornEveryWrite` guards the other side.
