"""Step 2 of the changelog upgrades the hosts "and the `metalog` command wherever it is run". The first host
has been rolled back to 0.5.0, or is still to come, and it is the first in METALOG_ENDPOINT. The operator
cancels a customer's workflows with the new command, and uses no new option. That must work, as the other
commands do. In the control that host has the new release too.
"""

from kit.case import BIN, CONTROL, given, old_binary, verdict
from kit.deployed import Site

site = Site([f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 2, binary=old_binary("0.5.0"))
site.must("workflows", "start", "order/1", "null", "--label", "customer=acme")
site.upgrade(BIN, site.hosts()[0 if CONTROL else 1 :])
given("order/1" in site.must("workflows", "list", "--label", "customer=acme"), "the list lacks it")
status, said = site.cli("workflows", "cancel", "--label", "customer=acme")
verdict(status == 0 and "order/1" in said, f"the cancel gave {status}: {said}")
