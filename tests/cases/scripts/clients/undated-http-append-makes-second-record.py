"""As delayed-http-append-makes-second-record, but the attempts carry no `since`."""

from kit.case import vary

vary("delayed-http-append-makes-second-record", "--undated")
