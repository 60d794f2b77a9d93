# With two deaf sequencers of five, the other three kept losing the lead

**Found by:** The simulator's seed 30074259, one of 100,000.

**Cause:** The last frames that reached the deaf nodes had been 295 and 450 ms late. Each frame that they sent echoed those, so their peers measured that round trip a hundred times a second, for ever. The role's mean rose to it within half a second, and with it the gap between the healthy sequencers' frames, up to 200 ms. That is longer than a leader waits for its majority. The first guess, that the clocks' rates differed, was wrong: a print of the samples showed that they were constant.

**Fix:** A frame is echoed again only for 200 ms, or for four of its way's timeouts if that is longer. With 200 ms alone, sequencers that were short of packets caused a failover in one story. Its first echo goes out however late, since a peer that asks rarely would otherwise give no sample at all.

**Test:** `FramesTest.PeersThatWentDeafAfterALateFrameSlowNoOther`, whose healthy peer had a timeout of 250 ms without the fix, and has under 6 ms with it.
