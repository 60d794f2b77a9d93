# Old manifests cost a boot for each segment

**Found by.** a model acting as a tester.

**How it showed.** A node that had refilled got its earlier manifests back. After a minute and 18 boots, it had given up 18 of 44 segments.

**Cause.** A loop gave up only the file that had failed, and found the next after its next boot.

**Fix.** A boot that may go on with whatever is left checks every listed segment's header. It drops all that are something else by now and have no table. Their files stay until peers have read back what the log lacks.

**Test.** `OpenFiles.ThatOldManifestsMisnameCostOneRefill`.
