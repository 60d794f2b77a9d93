"""Debian's Chromium, driven by what a user sees. It waits for conditions, and never for a time."""

import tempfile
from collections.abc import Callable
from typing import Any

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from watching import PATIENCE_S, eventually

# The last two keep it from every address but loopback's.
FLAGS = (
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)


class Browser:
    def __init__(self, *flags: str) -> None:
        self._home = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        options = webdriver.ChromeOptions()
        for flag in (*FLAGS, "--window-size=1400,1000", *flags):
            options.add_argument(flag)
        environment = {"PATH": "/usr/bin:/bin", "HOME": self._home.name, "TMPDIR": self._home.name}
        self.driver = webdriver.Chrome(
            service=Service("/usr/bin/chromedriver", env=environment), options=options
        )
        self.driver.set_script_timeout(PATIENCE_S)

    def close(self) -> None:
        self.driver.quit()
        self._home.cleanup()

    def open(self, url: str) -> None:
        self.driver.get("about:blank")
        self.driver.get(url)

    def script(self, source: str, *arguments: object) -> Any:
        return self.driver.execute_script(source, *arguments)

    def texts(self, selector: str) -> list[str]:
        found = self.script(
            "return [...document.querySelectorAll(arguments[0])].map((it) => it.innerText)", selector
        )
        return [" ".join(text.split()) for text in found]

    def until(self, what: str, condition: Callable[[], object]) -> None:
        errors = []

        def holds() -> object:
            try:
                return condition()
            except WebDriverException as error:  # The element isn't there yet, or has just been replaced.
                errors[:] = [error.msg]
                return False

        try:
            eventually(what, holds)
        except AssertionError as failure:
            raise AssertionError(f"{failure} {errors}: the page has {self.texts('body')}") from None

    def see(self, *words: str, within: str = "body") -> None:
        """Waits until one element has all these words."""
        self.until(
            f"{within} has {words}",
            lambda: any(all(word in text for word in words) for text in self.texts(within)),
        )

    def see_rows(self, *names: str) -> None:
        self.until(f"the rows are {names}", lambda: tuple(self.texts("td > a.mono")) == names)

    def click(self, text: str, within: str = "body") -> None:
        path = f"//{within}//*[self::a or self::button][normalize-space()='{text}']"
        # The driver's own click goes by coordinates, and could miss an element that has just moved.
        press = "const it = arguments[0]; return it.isConnected && !it.disabled && (it.click(), true)"
        self.until(f"{text} is clicked", lambda: self.script(press, self.driver.find_element(By.XPATH, path)))

    def fill(self, **fields: str) -> None:
        """If a dialog is open, only its fields count."""
        for name, text in fields.items():

            def type_in(name: str = name, text: str = text) -> bool:
                field = self.driver.find_element(
                    By.CSS_SELECTOR, f"dialog [name={name}], body:not(:has(dialog)) [name={name}]"
                )
                field.clear()
                field.send_keys(text)
                return True

            self.until(f"{name} is filled in", type_in)

    def act(self, label: str, **fields: str) -> None:
        """Opens an action's dialog, fills it in and confirms it."""
        self.click(label)
        self.fill(**fields)
        self.confirm(label)

    def confirm(self, label: str) -> None:
        """A stall can make the call time out, and then it tries again, as a user would."""
        self.click(label, within="dialog")
        again = "const button = document.querySelector('dialog .primary'); button?.click(); return !button"
        self.until("the dialog has closed", lambda: self.script(again))
