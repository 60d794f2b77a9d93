"""As patched-step-lands-after-old-codes-refund, but old code has gone on to its wait before the cancel."""

from kit.case import vary

vary("patched-step-lands-after-old-codes-refund", "--passed")
