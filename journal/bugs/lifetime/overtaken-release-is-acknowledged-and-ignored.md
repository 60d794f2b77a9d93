# A release that a hold overtook was acknowledged, and did nothing

**Found by** a model's checker of recorded histories, in 54 of 121 runs.

**How it showed.** A held record lay below the trim point. A release waited 0.3 s in an engine, and another client appended with `hold`. The release got 200, and the old record stayed, also after another trim. No order of the two calls gives that.

**Cause.** The primary dropped a release whose tag had a later hold, and the engine called that a success. That is the same as "release, then hold" only if no trim had passed the tag's last record.

**Fix.** The primary tells the two apart. If the hold began after the call, or the record that was the last at `upto` isn't trimmed, the release counts as having come first, and succeeds. Otherwise it gets `conflict`.

**Cost.** A caller can now see `conflict` from a whole release. The changelog says so.

**Tried in vain**, on paper. Treating it as a `--before` would spare callers the error. But "release first" may also have forgotten the tag, and readers may have seen the old record after the hold, so no order would explain that either.

**Test.** `Releases.OneThatAHoldHasOvertakenIsRefusedIfItWouldHaveTakenRecords` in `tests/sim/stories/releases_test.cc`.
