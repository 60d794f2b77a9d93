"""As typescript-without-its-text-ignores-the-cancel, but the file no longer has the text that runs."""

from kit.case import vary

vary("typescript-without-its-text-ignores-the-cancel", "--changed")
