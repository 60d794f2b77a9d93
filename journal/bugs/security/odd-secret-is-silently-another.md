# A secret in some encodings is still silently another secret (small)

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** docs/security.md: "If it is all ASCII, its encoding and line ends make no difference. Other text must be plain UTF-8 with Unix line ends, or it is refused."

**Harm.** The file is accepted, and gives other keys, so that host's nodes and tokens don't match the cluster's, and nothing names the cause. No data or rights are at stake.

**How often.** Always, for text that is mostly not Latin in a legacy encoding (cp1251), and for ASCII as UTF-16 without a byte order mark.

**Cause.** `oddity_of` (src/server/node/secret_file.cc:23 and 27) takes any control byte, or less than three quarters of ASCII, for random bytes. Such text can hardly be told from
those, so the manual's sentence may be what has to change.

**Previous release.** It has it too, with the same keys.

**Fix.** Two more kinds of file are refused, with their cause and the way to keep their keys. One has a byte below 16 in every second place, as UTF-16 of an alphabet has. The other has no control byte, and three quarters of it
are spaces or bytes from 0xa0 on, where most legacy encodings keep their letters. The manual now says what is recognised.

**Tried in vain.** On paper, refusing all that isn't UTF-8 and has no control byte: that is one in fifty files of 32 random bytes. And decoding bare UTF-16: a cluster that has its keys from such a file would silently get others.

**Left.** Text in a legacy encoding that is as mixed as random bytes, such as half Latin and half Cyrillic, or Shift JIS. No rule tells 32 such bytes from a random secret, and earlier releases took those.

**Cost.** About one in 100,000 files of 32 random bytes is refused as text, twice as many as before (reasoned). `metalog secret FILE --add` keeps its keys.

**Test.** `SecretFile.OtherLettersAreTheSameSecretOrTheirEncodingIsNamed`, seen to fail without the fix, and the case of this name.
