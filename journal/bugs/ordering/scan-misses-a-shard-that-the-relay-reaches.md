# A scan missed a shard that the relay reached

**Found by:** a model acting as tester, on real processes.

**How it showed:** An engine lost its own links to one group of replicas. While another reader scanned a share that it did reach, every scan of the log timed out.

**Cause:** Large scans go to the replicas directly, and fall back on the relay after a silence. An answer from any shard ended that silence.

**Fix:** Each shard has its own time of silence.

**Test:** `WideScans.SoDoesOneThatMissesOneGroupWhileAnotherKeepsAnswering`.
