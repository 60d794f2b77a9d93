# Erasing part of a busy tag left its links

**Found by.** A model acting as a tester.

**How it showed.** A record with further tags was trimmed, and its home tag got 17,000 records without links. `erase --upto --wait` succeeded, but the links kept the data, and a held further tag later read it. No release had this.

**Cause.** [The narrow boundary](busy-tags-old-records-cannot-be-erased.md) covers unseen attempts by counting later linked appends. When there were too few to count, it still used the highest attempt that it had seen.

**Fix.** It then covers all attempts of that epoch up to the call, and the few later records with links are spared.

**Test.** `Ways/ErasingAPartWithFewLinks.*`.
