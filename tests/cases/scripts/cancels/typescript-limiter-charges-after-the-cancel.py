"""As queued-branches-charge-after-the-cancel, but the TypeScript program doesn't ask `context.cancelled`."""

from kit.case import vary

vary("queued-branches-charge-after-the-cancel", "--sdk=ts", "--unaware")
