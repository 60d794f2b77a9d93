"""A cluster hands over to its standby with no loss. The old site is then restarted. Short-lived functions
still list both sites, the old one first, and each makes a new client. Right: their appends reach the new
site, since no number was taken back. --control: the old site isn't restarted.
"""

import time

from kit.callers import code_of
from kit.case import CONTROL, given, scratch, verdict
from kit.far_store import Standby, address_of, backed_up_site, client_of
from metalog import Client, MetalogError


def order():
    with Client([address_of(old), address_of(new)], timeout=20) as log:
        try:
            return log.append("orders", "").seq and "appended"
        except MetalogError as error:
            return code_of(error)


root = scratch()
place = root + "/bucket"
old = backed_up_site(root + "/old", place)
new = Standby(root + "/new", place)
client_of(old).append("orders", "first")
given("nothing is lost" in new.promote(), "the handover wasn't lossless")
if not CONTROL:
    old.must("down")
    old.run("up", "--timeout=3")
time.sleep(2)
answers = [order() for _ in range(3)]
verdict(answers == ["appended"] * 3, f"three new clients got {answers}")
