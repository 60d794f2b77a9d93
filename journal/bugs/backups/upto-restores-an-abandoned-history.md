# `restore --upto` gave an abandoned history

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** After two restores, `--upto 20` gave ten real records and five tests from the first restore.

**Cause:** It took the newest life that had any point with a low enough tail.

**Fix:** It takes the history of [the owner of the place](../../one-owner.md), and refuses if an abandoned one comes closer. A plain restore and a promotion use the same search.

**Cost:** An occasional `--point`.

**Test:** `RealHistory.UptoTakesTheOwnersHistoryOrRefuses`, and the case `upto-restores-an-abandoned-history`.
