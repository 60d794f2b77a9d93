"""Tells the client's own exceptions from a signal handler's, which may strike between any two lines."""

import socket
import ssl
import traceback

_PACKAGES = {__name__.partition(".")[0], "encodings", "ipaddress", "socket", "ssl"}


def raise_if_interruption(error: Exception) -> None:
    """Call it first wherever an exception is caught that a handler might raise too, such as TimeoutError.

    Only a handler's has passed through code that the client didn't call. Its class and `errno` prove nothing.
    """
    if isinstance(error, ssl.SSLError):
        return
    # Libraries such as gevent replace the socket's class.
    called = {*_PACKAGES, socket.socket.__module__.partition(".")[0]}
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if frame.f_globals.get("__name__", "").partition(".")[0] not in called:
            raise error
