# A bad Helm value reached the healthy pods

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** After an upgrade with `retention.size: 50Gi`, the update stopped at its first pod, as it should. But in the old pods the hook ended at once, a killed storage node never started again, and appends stopped.

**Cause:** All revisions mounted one Secret, which the kubelet updates in place. The hook and each restart read it anew.

**Fix:** The Secret's name has the file's hash, it is immutable, and Helm keeps the old ones. The name now also starts the rolling update, so the checksum annotation is gone. Carrying the file in the pod's template would have left nothing behind, but it would show functions' headers to all who may read pods. The schema also refuses unknown keys, since a misspelt one was ignored.

**Cost:** Old Secrets stay until the operator deletes them. The 0.6.0 chart's Secret needs the annotation before the upgrade. None of this has run on a real Kubernetes.

**Test:** `test_chart.py`, and the case, which runs the rendered pods in namespaces.
