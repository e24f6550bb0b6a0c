"""Ways of looking at a cluster from outside: its commands, plain HTTP, and a browser."""

import contextlib
import inspect
import json
import shutil
import urllib.error
import urllib.request
from collections.abc import Iterator

from selenium import webdriver

from support import PATIENCE_S, privileges
from support.processes import command


def say(cluster, *arguments: str) -> str:
    done = command(*arguments, f"--address={cluster.address}")
    assert done.returncode == 0, done.stderr
    return done.stdout


def ask(cluster, *arguments: str) -> dict:
    return json.loads(say(cluster, *arguments, "--json"))


def next_line() -> int:
    """The number of the line after the caller's."""
    return inspect.currentframe().f_back.f_lineno + 1


def fetch(url: str, **headers: str) -> tuple[int, str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


@contextlib.contextmanager
def chromium() -> Iterator[webdriver.Chrome]:
    browser, driver = shutil.which("chromium"), shutil.which("chromedriver")
    privileges.require(browser and driver, "chromium and chromium-driver")
    options = webdriver.ChromeOptions()
    options.binary_location = browser
    # It can look up no name, so it can reach nothing but the addresses that it is given.
    flags = ["headless", "no-sandbox", "no-proxy-server", "disable-dev-shm-usage", "window-size=1400,1100"]
    for flag in [*flags, "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"]:
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    # Chromium makes a socket under TMPDIR, and a test's own is too long a path for that.
    with webdriver.Chrome(options, webdriver.ChromeService(driver, env={"PATH": "/usr/bin:/bin"})) as session:
        yield session
