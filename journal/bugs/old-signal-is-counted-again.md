# A signal that is older than 10,000 others counts again

**Found by:** A model acting as tester. It is open.

**How it showed:** After 10,500 deposits, checkpoints and a trim, a repeat of the first was taken.

**Why it is open:** Telling every repeat from every new ID takes memory that grows with their number, and a checkpoint is one record of bounded size. A higher bound only moves the case. A real fix would keep older IDs in held records of their own, which every run would have to consult. That wasn't tried. The manual now names the bound where it describes `signal`.

**Test:** The case of this name, which is expected to fail.
