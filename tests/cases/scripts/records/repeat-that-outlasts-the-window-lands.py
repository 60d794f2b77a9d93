"""As stalled-repeat-of-a-given-up-record-lands, but the stall is longer than retention.ids."""

from kit.case import vary

vary("stalled-repeat-of-a-given-up-record-lands", "--short-window")
