"""As charge-after-a-timeout-ignores-the-cancel, in TypeScript."""

from kit.case import vary

vary("charge-after-a-timeout-ignores-the-cancel", "--typescript")
