# A plain record with the request ID `result` ends a workflow (open)

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** A program appended `{"lab": "passed"}` to a waiting workflow's tag under that ID. The workflow counted as completed with null, and refused its signal.

**Cause:** Shards, dispatchers and SDKs all know a workflow's end by that ID alone.

**Not fixed:** Nothing tells such a record from a real result. Stored results may lack `value` and have unknown fields, and those of 0.2.0 release no hold. Passing over it wouldn't do either, since the real result needs the same ID. A cure needs a reserved ID, and a migration that old SDKs can't follow.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.
