# A long release name started no pod

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** With `parcelwise-metalog-prod` in `parcelwise-production`, every node ended with "can't listen on ...: it is too long".

**Cause:** A node also listens on an abstract Unix socket that is named after its address, and such a name has 107 bytes at most.

**Fix:** A name that doesn't fit is hashed. One that fits stays as it was, so nodes of 0.6.0 on the same host are still reached through it. The chart refuses a release's name of 53 letters, which Helm allows, since a StatefulSet's label would then be too long (from Kubernetes' limit of 63, not seen).

**Cost:** None.

**Test:** `LocalTransport.TheLongestHostNamesHaveSocketsOfTheirOwn`, and the case.
