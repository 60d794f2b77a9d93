"""An `--insecure` engine serves HTTP on every address. In Chromium, a page of another site fetches
`http://db1.example/v1/records`, through a relay that only notes the answer. "A cluster without tokens refuses
requests from web pages." Right: the request is refused. With --control the page names the engine by
127.0.0.1.
"""

import http.server
import subprocess
import threading

from kit.browser import Browser
from kit.case import BIN, CONTROL, given, spawn, until, verdict
from kit.proxies import SlowWay
from kit.secured import SecuredCluster

HOSTS = "MAP *.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"


class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\nAnother site")


site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Page)
threading.Thread(target=site.serve_forever, daemon=True).start()
with SecuredCluster(secret=False) as c:
    c.client().append("invoice/9", b"charged")
    c.engine.stop()
    with open(c.file) as old:
        config = old.read().replace(f"127.0.0.1:{c.engine.http_port}", f"0.0.0.0:{c.engine.http_port}")
    with open(c.file, "w") as new:
        new.write(config)
    spawn(BIN, "node", "--config", c.file, "--name", c.engine.name, "--insecure", stderr=subprocess.DEVNULL)
    given(until(c.engine.healthy, 30), "the engine didn't start")

    way, browser = SlowWay(f"127.0.0.1:{c.engine.http_port}"), Browser(HOSTS)
    browser.open(f"http://other.example:{site.server_port}/")
    engine = way.url if CONTROL else way.url.replace("127.0.0.1", "db1.example")
    browser.script("fetch(arguments[0], {mode: 'no-cors'})", engine + "/v1/records?tag=invoice/9")
    given(until(lambda: way.answers), "the browser sent nothing")
    status = way.answers.split(b"\r\n")[0].decode()
    verdict(" 200 " not in status, f"the page's request got {status}")
