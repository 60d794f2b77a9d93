# A larger volume size failed `helm upgrade`

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** The rendered chart changed the StatefulSet's `volumeClaimTemplates`, which Kubernetes refuses. The manual didn't list the size among what is fixed.

**Cause:** The template has the size.

**Fix:** The manual has the steps. A fixed size in the template, with claims that the chart always renders, would need no steps. But that is itself a change of the template, so every upgrade from 0.6.0's chart would fail in the same way.

**Cost:** The steps haven't run on a real Kubernetes.

**Test:** The case `larger-volume-size-fails-helm-upgrade`, which only sees that the manual speaks of it.
