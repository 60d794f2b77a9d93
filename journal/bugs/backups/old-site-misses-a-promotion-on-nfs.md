# On NFS the old site missed a promotion for half a minute

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With a preloaded library that caches missing names as nfs(5) describes, the old site acknowledged appends for 29 s after a forced promotion.

**Cause:** The copiers poll for a name that is missing, and the folder bucket believed the cached answer.

**Fix:** After ENOENT it opens the nearest folder that exists, which makes the client ask again, and repeats the call. No real NFS was tried.

**Cost:** Two more calls of `open` for each missing name.

**Test:** The case `old-site-misses-a-promotion-on-nfs`.
