"""Debian's Chromium, driven through chromedriver's HTTP. It reaches only loopback."""

import json
import subprocess

from kit.case import free_port, given, later, scratch, spawn, until
from kit.secured import Http

FLAGS = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server"]


class Browser:
    def __init__(self, hosts="MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        port, home = free_port(), scratch()
        environment = {"PATH": "/usr/bin:/bin", "HOME": home, "TMPDIR": home}
        spawn("/usr/bin/chromedriver", f"--port={port}", env=environment, stdout=subprocess.DEVNULL)
        self._http, self._path = Http(port), "/session"
        given(until(lambda: self._http.call("GET", "/status")[0] == 200), "chromedriver didn't start")
        flags = [*FLAGS, "--window-size=1400,1000", f"--host-resolver-rules={hosts}"]
        session = self.post("", capabilities={"alwaysMatch": {"goog:chromeOptions": {"args": flags}}})
        self._path += "/" + session["sessionId"]
        later(lambda: self._http.call("DELETE", self._path))

    def post(self, path, **body):
        status, answer = self._http.call("POST", self._path + path, json.dumps(body))
        given(status == 200, f"the browser: {str(answer)[:300]}")
        return answer["value"]

    def open(self, url):
        self.post("/url", url=url)

    def script(self, source, *arguments):
        return self.post("/execute/sync", script=source, args=arguments)

    def texts(self, selector):
        source = (
            "return [...document.querySelectorAll(arguments[0])].map((it) => it.innerText.toWellFormed())"
        )
        return [" ".join(text.split()) for text in self.script(source, selector)]

    def see(self, words, within="body"):
        seen = until(lambda: any(words in text for text in self.texts(within)), 30)
        given(seen, f"no {words!r} in {self.texts('body')}")

    def click(self, text, within="body"):
        source = """const it = [...document.querySelectorAll(`${arguments[1]} :is(a, button)`)]
            .find((it) => it.innerText.trim() === arguments[0] && !it.disabled);
            return Boolean(it) && (it.click(), true)"""
        given(until(lambda: self.script(source, text, within), 30), f"no button {text}")

    def fill(self, name, text):
        selector = f"dialog [name={name}], body:not(:has(dialog)) [name={name}]"
        (field,) = self.post("/element", using="css selector", value=selector).values()
        self.post(f"/element/{field}/clear")
        self.post(f"/element/{field}/value", text=text)

    def sign_in(self, port, token, page=""):
        self.open(f"http://127.0.0.1:{port}/console/#/{page}")
        self.see("needs a token")
        self.fill("token", token)
        self.click("Sign in")
        self.see("Sign out")
