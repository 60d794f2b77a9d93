# A signal's retry failed if it came by another way

**Found by:** a model testing workflows.

**How it showed:** An SDK's signal was repeated by the command line and over HTTP, with the same ID, event and value. Both failed with `id_reused`,
and a sender that then takes a new ID would pay twice.

**Cause:** The server and the SDKs spell the same JSON differently, and only the SDKs compared it after `id_reused`.

**Fix:** The server reads the first record then, and compares its event and value as JSON.

**Cost:** One read after `id_reused`. A token that may only signal can't make that read, here as in the SDKs, so its retry must come the same way.

**Test:** `Requests.ASignalThatAnSdkHasSentMayBeRepeatedInAnotherSpellingButNotChanged` in tests/dispatcher/requests_test.cc.
