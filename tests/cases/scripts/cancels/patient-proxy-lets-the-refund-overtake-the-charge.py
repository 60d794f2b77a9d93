"""As repeating-proxy-lets-the-refund-overtake-the-charge, but the proxy repeats only after a second."""

from kit.case import vary

vary("repeating-proxy-lets-the-refund-overtake-the-charge", "--patient")
