#!/usr/bin/python3
"""Makes docs/console.png. Run it after `make test`, with PYTHONPATH=tests/support:clients/python/src."""

import contextlib
import logging

import metalog
from browser import Browser
from local_cluster import ROOT, LocalCluster
from metalog import workflow
from shipping import Shipping

WIDTH, HEIGHT = 1320, 722
STRIKE_OUT = (
    "const it = document.querySelector('pre'); it.innerText = it.innerText.replaceAll(arguments[0], '')"
)


def main() -> None:
    logging.disable()
    shipping = Shipping()
    shipping.down.add("south")
    with (
        contextlib.closing(LocalCluster(*shipping.up_flags)) as cluster,
        contextlib.closing(Browser("--hide-scrollbars")) as page,
    ):
        engine = cluster.nodes("engine")[0]
        client = metalog.Client(engine["address"])
        shipping.serve(client)
        shipping.start("shipment/42", "acme", "south")
        size = {"width": WIDTH, "height": HEIGHT, "deviceScaleFactor": 1, "mobile": False}
        page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
        page.open(f"{engine['http']}/console/#/workflow?id=shipment/42")
        page.see("Waits for")
        workflow.signal(client, "shipment/42", "customs", "cleared")
        page.see("Its last run failed", "Failed runs")
        # The traceback would show where the repository is.
        page.script(STRIKE_OUT, f"{ROOT}/")
        (ROOT / "docs/console.png").write_bytes(page.driver.get_screenshot_as_png())


if __name__ == "__main__":
    main()
