"""Drives the web console in headless Chromium through its WebDriver, for the scripts in this directory."""

import contextlib
import json
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

from local_cluster import HOST, Cluster, SetupError, wait_until

DRIVER_PORT_OFFSET = 190
RENDER_DELAY_SECONDS = 2
ENTER_KEY = "\ue007"


class Browser:
    def __init__(self, driver_port: int) -> None:
        self.url = f"http://{HOST}:{driver_port}"

    def send_request(self, path: str, body: object = None, method: str = "POST") -> Any:
        data = None if body is None else json.dumps(body).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(self.url + path, data, method=method), timeout=60) as response:
            return json.load(response)["value"]

    def is_driver_ready(self) -> bool:
        try:
            return self.send_request("/status", method="GET")["ready"]
        except OSError:
            return False

    def run_javascript(self, script: str) -> Any:
        return self.send_request("/execute/sync", {"script": script, "args": []})

    def find_element(self, xpath: str) -> str:
        """Returns the WebDriver path of the first element that matches `xpath`, once there is one."""
        elements = wait_until(lambda: self.send_request("/elements", {"using": "xpath", "value": xpath}), 30, xpath)
        return f"/element/{next(iter(elements[0].values()))}"

    def click_control(self, text: str, ancestor_xpath: str = "") -> None:
        xpath = f"{ancestor_xpath}//*[self::button or self::a or self::label][contains(normalize-space(.), '{text}')]"
        self.send_request(self.find_element(xpath) + "/click", {})
        time.sleep(RENDER_DELAY_SECONDS)

    def replace_text(self, xpath: str, text: str) -> None:
        element = self.find_element(xpath)
        self.send_request(element + "/clear", {})
        self.send_request(element + "/value", {"text": text})

    def open_view(self, name: str) -> None:
        self.run_javascript(f"location.hash = '{name}'")
        time.sleep(RENDER_DELAY_SECONDS)

    def get_page_text(self) -> str:
        return self.run_javascript("return document.body.innerText")


@contextlib.contextmanager
def open_console(cluster: Cluster) -> Iterator[Browser]:
    """Yields a browser that is signed in with the admin token."""
    if not shutil.which("chromedriver"):
        raise SetupError("chromedriver is not installed")
    driver_port = cluster.base_port + DRIVER_PORT_OFFSET
    browser = Browser(driver_port)
    with contextlib.ExitStack() as cleanup:
        driver = cleanup.enter_context(subprocess.Popen(["chromedriver", f"--port={driver_port}"], stdout=subprocess.DEVNULL))
        cleanup.callback(driver.terminate)
        wait_until(browser.is_driver_ready, 30, "chromedriver")
        options = ["--headless=new", "--no-sandbox", "--no-proxy-server", "--disable-background-networking", "--window-size=1400,1200"]
        session = browser.send_request("/session", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": options}}}})
        browser.url += f"/session/{session['sessionId']}"
        cleanup.callback(browser.send_request, "", method="DELETE")
        browser.send_request("/url", {"url": f"http://{HOST}:{cluster.get_admin_port()}/"})
        browser.replace_text("//input", (cluster.cluster_directory / "admin.token").read_text().strip() + ENTER_KEY)
        time.sleep(RENDER_DELAY_SECONDS)
        yield browser
