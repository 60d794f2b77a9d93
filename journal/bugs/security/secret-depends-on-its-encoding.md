# A secret outside ASCII depended on how it was saved

**Found by.** a model testing tokens and limits.

**How it showed.** A secret with the letter ü gave another authority when it was saved with a byte order mark, as UTF-16, in a Windows code page or with Windows line ends. Nothing said why the hosts refused each other.

**Cause.** Only ASCII counted as text. All else was taken byte for byte, since random bytes are a secret too.

**Fix.** Text in one of those forms is refused, with a message that names the form. Decoding it would have changed the keys of a cluster that already runs on such a file, and voided its tokens in silence. That cluster
keeps its keys with `metalog secret FILE --add`, which takes the bytes as before and writes them as a list, which has no encoding. Plain UTF-8 and random bytes give the keys that they gave.

**Cost.** Such a cluster needs that step at its upgrade. Reasoned: fewer than one in 100,000 files of 32 random bytes pass for such text, and need it too.

**Test.** `SecretFile.OtherLettersAreTheSameSecretOrTheirEncodingIsNamed` in tests/node/secret_file_test.cc, and the case. The case demanded one authority for all forms. It now also accepts a refusal that names the form and keeps the old keys within reach.
