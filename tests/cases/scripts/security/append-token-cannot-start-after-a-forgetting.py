"""As append-token-cannot-start-after-an-early-signal, in a cluster that has forgotten other tags."""

from kit.case import vary

vary("append-token-cannot-start-after-an-early-signal", "--forgotten")
