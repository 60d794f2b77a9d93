# Faster TLS

## The problem
In profiles of real machines, AES-GCM was 10 to 14% of a storage loop and of a relay. Those processors have VAES and AVX-512,
which Debian 12's OpenSSL 3.0 doesn't use. A throwaway with its own cipher and record layer had cut a storage loop's TLS from
2.6 to 0.5 µs a step, but we won't maintain cryptography.

## The options
Measured through `TlsChannel`, in memory, on one core of a busy AMD EPYC with VAES. Each figure is the best of 1,500 rounds of 16
records. The ranges are over three runs, by turns.

| ns for a record: seal; open | 100 B | 1 KB | 4 KB | 16 KB |
| --- | --- | --- | --- | --- |
| Debian's OpenSSL 3.0.22 | 830–890; 750–790 | 1,120–1,180; 1,040–1,050 | 1,930–2,090; 1,900–1,970 | 5,340–5,700; 5,230–5,590 |
| conda-forge's static 3.6.4 | 560–600; 520–580 | 710–720; 670–710 | 990–1,030; 930–1,010 | 1,950–2,080; 1,960–2,100 |
| conda-forge's static 3.5.4, one run | 600; 550 | 730; 670 | 1,010; 960 | 1,900; 1,880 |

So a record is 1.6 times as cheap at 1 KB, and 2.7 times at 16 KB. The half microsecond that every record still costs is mostly
OpenSSL's record layer, which is why the throwaway gained more. The 10 to 14% should become 4 to 6% (extrapolated).

| not measured | why |
| --- | --- |
| Intel's multi-buffer library, which Debian has | It has only ciphers. We would write a record layer or a provider, and Debian packages no provider for it. |
| Debian's wolfSSL 5.5, BoringSSL and GnuTLS | Each means rewriting the shared keys and certificates for another interface, and all are from about 2022. As far as we know, none had 512-bit AES-GCM then. |
| AWS-LC, a current BoringSSL | We found no package in Debian 12 or conda-forge. |
| the kernel's TLS | Its speed depends on the kernel's version, and loops seal into their own buffers. |

## The choice
`make new-openssl` links conda-forge's static OpenSSL 3. No source changes, and the binary stays self-contained, 2 MB larger.

- **It is not the default.** `make demo`, `make test` and `make deb` work on a clean Debian 12, which has no package of micromamba. Choosing
  by whether it happens to be there would give two machines different binaries in silence. When Debian 13, with OpenSSL 3.5,
  becomes the base, the target can go.
- **Only the libraries change, not the headers.** OpenSSL 3 keeps its binary interface, and the C++ client's package must go on linking
  with the user's own 3.0.
- **The library had the download folder compiled in** as the place of its configuration, which can load code. On a server, anyone who
  could make that path would have owned the node. It is relocated to `/usr/lib`, so it reads `/usr/lib/ssl/openssl.cnf` as Debian's does.
  It looks for loadable providers in another folder than Debian's, so a machine configured for FIPS should keep the default.
- CI runs the sanitized suites with Debian's library, and the plain ones with the new one.
