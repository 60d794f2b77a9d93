"""As removed-replica-consents-to-a-fork, but the first sequencer's host comes back with its old file too."""

from kit.case import vary

vary("removed-replica-consents-to-a-fork", "--old-file")
