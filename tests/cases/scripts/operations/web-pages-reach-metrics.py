"""Right: that holds for /metrics, /trace and /healthz too. The control asks only for /v1/tail."""

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster


def main():
    with SecuredCluster(secret=False) as c:
        page = {
            "Host": f"page.example:{c.engine.http_port}",
            "Origin": "http://page.example",
            "Sec-Fetch-Site": "same-origin",
        }
        paths = ["/v1/tail"] + ["/metrics", "/trace", "/healthz"] * (not CONTROL)
        statuses = {path: c.engine.http().call("GET", path, headers=page)[0] for path in paths}
        return set(statuses.values()) == {
            403
        }, f"a web page's requests under another host name got {statuses}"


verdict(*main())
