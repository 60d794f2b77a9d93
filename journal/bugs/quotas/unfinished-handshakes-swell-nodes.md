# Unfinished TLS handshakes took three times what was reckoned

**Found by:** a model that read the journal for faults left open.

**How it showed:** 4,000 connections without a token each sent nine bytes: the start of a hello that claims 128 KiB. The engine grew by 600 MiB, where hellos of an ordinary size take 162.

**Cause:** OpenSSL makes room for a handshake's message when it has read the size, and has no setting for the hello's. Both ports bound handshakes by number, and reckon 50 to 64 KiB for each.

**Fix:** Until a channel is established it reads the sizes that plain messages claim, across records, and fails at one over 16 KiB. That covers the binary port and HTTPS.

**Cost:** A client whose hello has over 16 KiB is refused. Real ones have up to about 2. The 4,096 handshakes that a node allows still take up to about 250 MiB for 10 s, on top of its settings (reasoned).

**Test:** `Tls.AHelloThatClaimsTooMuchIsRefusedBeforeItHasCome`, and the case.
