"""One storage node has a damaged anchor. The other has a bad block, which no scrub has reached. Right: some
file still has a sound copy of that block's record. The control leaves the anchor alone.
"""

from kit.case import vary

vary("cut-of-the-open-segment-trusts-an-unscrubbed-peer", "--anchor")
