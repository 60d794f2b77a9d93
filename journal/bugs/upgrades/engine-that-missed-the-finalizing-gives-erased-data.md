# An engine that missed the finalizing gives erased data

**Found by.** A model acting as tester, as what [the fix for cut-off reads](../erasures/cut-off-read-gives-erased-data.md) left. Release 0.4.0 has it on every engine.

**How it shows.** An engine that joined through a seed is cut off while the upgrade is finalized, and stays so. With a replica that is cut off too, it answers a read with `upto` with erased data.

**Cause.** It still has cluster version 1, at which such a read takes no fence. Finalizing waits for the engines of the file and for those that it hears, and this one is neither.

**Tried.** The engine took the fence and the roll call at version 1 too, and the case passed. But storage nodes of 0.4.0 don't answer a roll call. So an upgraded engine beside them refused every read while the sequencers were down, where it now serves them (measured once). It also sent a new message before finalizing, which [the rule for upgrades](../../../docs/formats/changing.md) forbids. It wasn't kept.

**Left to try.** A replica could tell each engine that fetches from it of the new version. That wouldn't help if the replica has missed the finalizing too.

**Test.** The case of this name, which needs 0.4.0 and is expected to fail.

**Since then.** [A later entry](../../what-a-restore-keeps.md) has what settled this.
