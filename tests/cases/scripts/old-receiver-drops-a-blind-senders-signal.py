"""As old-receiver-drops-a-second-lifes-signal, with a sender whose token may not read the account."""

from kit.case import vary

vary("old-receiver-drops-a-second-lifes-signal", "--blind")
