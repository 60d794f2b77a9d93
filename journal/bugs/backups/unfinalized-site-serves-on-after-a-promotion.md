# A site that wasn't finalized served on after a promotion

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** A cluster at version 2 came back after `promote --force`, and both sites gave out number 3.

**Cause:** Its metalog can't take the stop, so the leader dropped the news.

**Fix:** A storage node halts when its copier reads such a decision. The copier sends no news, so the leader still waits for a first look.

**Cost:** None.

**Test:** `OwnersBeforeFinalizing.*`, and the case `unfinalized-site-serves-on-after-a-promotion`.
