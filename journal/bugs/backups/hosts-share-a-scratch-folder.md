# Hosts couldn't share a scratch folder

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** Of three restores with one mounted `--scratch`, two or three failed.

**Cause:** All used one name, under a folder's lock that NFS doesn't pass on.

**Fix:** The download bears the name of the host's first node.

**Cost:** None.

**Test:** The case `hosts-share-a-scratch-folder`.
