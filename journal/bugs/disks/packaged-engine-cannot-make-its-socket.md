# A packaged engine couldn't make the socket of the manual's examples

**Found by.** A model following the manual as a new user, by reading.

**How it showed.** It wasn't run, since no test here has a running systemd. The units have `ProtectSystem=strict` and their own user, so `/run/metalog/engine.sock`, which the SDKs' examples name, can't be made.

**Cause.** The units named no runtime folder.

**Fix.** `RuntimeDirectory=metalog`. It is preserved when a unit stops, because several `metalog@` units of one host share it.

**Cost.** None.

**Test.** `test_an_engine_may_make_the_socket_that_the_manual_names` reads the packaged units, and `systemd-analyze verify` accepts them. That is weaker than a run under systemd.
