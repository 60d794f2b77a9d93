# The open segment was never scrubbed

**Found by.** a model testing disks.

**How it showed.** A flipped byte in the newest segment of a quiet cluster was still there after three rounds of the scrub. The next boot would have ended the log at it.

**Cause.** The scrub ended its round at the first unsealed segment, since only sealed ones could be patched.

**Fix.** It compares the open segment's blocks and header with their image in memory, and writes those again that differ. That needs no peer. A block that has been only a draft for ten minutes is padded and written, so it is reached too.

**Cost.** Reasoned: up to 4 KiB of padding for each ten minutes.

**Tried in vain.** Closing the segment after some age would leave a quiet log a large, nearly empty file each time.

**Test.** `Scrub.MendsTheOpenSegmentWithoutAPeer` and `Scrub.ReachesWhatAQuietLogHadOnlyInADraft`.
