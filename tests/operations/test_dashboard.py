"""The dashboard in a real browser, the metrics in a real Prometheus, and the key that guards both.

Set SCREENSHOTS to a folder to keep a picture of each page.
"""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from cluster import program

import tenure
from support import MIB, privileges
from support.looking import ask, chromium, fetch, say
from support.monitoring import Prometheus, samples
from support.processes import Program, command
from support.scenes.histories import run_job
from support.tasks import add, echo, fail, finish, gated, get, make
from support.trace import eventually

PAGES = ["", "main.js", "metrics", "api/status", "api/jobs", "api/memory", "api/logs", "api/timeline"]
PAGES += ["api/past", "api/tasks"]

# Multiplies the real nodes of each status on its way into the page.
A_THOUSAND_NODES = """
    const realFetch = fetch;
    fetch = async (url) => {
        if (!url.startsWith("api/status")) return realFetch(url);
        const node = (await (await realFetch(url)).json()).nodes.find((each) => each.cpus);
        const copy = (_, n) => ({
            ...node, id: n.toString(16).padStart(16, "0"), hostname: `rack${Math.floor(n / 40)}-${n % 40}`,
            alive: n % 97 != 0, missing: n % 97 == 0,
            cpus: 32, cpus_in_use: Math.floor(n / 40) == 7 ? 1 : 20 + (n * 7) % 13,
        });
        return Response.json({ nodes: Array.from({ length: 1000 }, copy) });
    };
"""


class Page:
    def __init__(self, browser):
        self.browser = browser

    def evaluate(self, selector: str, expression: str = "each.textContent") -> list:
        script = f"return [...document.querySelectorAll(arguments[0])].map((each) => {expression})"
        return self.browser.execute_script(script, selector)

    def wait_for(self, selector: str, text: str = "") -> None:
        eventually(lambda: any(text in each for each in self.evaluate(selector)), f"{text!r} in {selector}")

    def click(self, selector: str) -> None:
        self.wait_for(selector)
        script = "document.querySelector(arguments[0]).dispatchEvent(new MouseEvent('click'))"
        self.browser.execute_script(script, selector)

    def photograph(self, name: str) -> None:
        if folder := os.environ.get("SCREENSHOTS"):
            self.browser.save_screenshot(str(Path(folder, f"{name}.png")))


@pytest.fixture
def page():
    """The test fails if the page logs an error, as it would for a broken script or an outside asset."""
    with chromium() as browser:
        yield Page(browser)
        assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []


def test_nothing_is_shown_without_the_key(cluster):
    cluster.start()
    key, root = ask(cluster, "dashboard")["key"], f"http://{cluster.address}"
    for path in PAGES:
        assert fetch(f"{root}/{key}/{path}")[0] == 200
        assert fetch(f"{root}/{path}", Authorization=f"Bearer {key}")[0] == 200
        refusals = {fetch(f"{root}/{path}")}
        for guess in ["", key[:-1], key + "0", "0" * len(key), os.environ["TENURE_TOKEN"]]:
            refusals |= {
                fetch(f"{root}/{guess}/{path}"),
                fetch(f"{root}/{path}", Authorization=f"Bearer {guess}"),
            }
        assert refusals == {(403, "Open the address that `tenure dashboard` prints.\n")}


def test_the_key_is_not_the_secret_and_nothing_shows_either(cluster):
    cluster.start()
    key, secret = ask(cluster, "dashboard")["key"], os.environ["TENURE_TOKEN"]
    assert key not in secret
    assert "different secret" in command("status", f"--address={cluster.address}", TENURE_TOKEN=key).stderr
    shown = "".join(fetch(tenure.dashboard_url() + path)[1] for path in PAGES) + cluster.head.log.read_text()
    assert secret not in shown
    assert key not in shown


def test_it_can_be_served_from_the_viewers_own_machine(cluster, tmp_path):
    cluster.start()
    argv = [program("tenure"), "dashboard", "--serve", f"--address={cluster.address}"]
    server = Program(argv, tmp_path / "dashboard")
    server.wait_for_output("/\n")
    url = server.stdout.strip()
    assert url.startswith("http://127.0.0.1:")
    assert len(json.loads(fetch(url + "api/jobs")[1])["jobs"]) == 1
    assert fetch(url.rsplit("/", 2)[0] + "/api/jobs")[0] == 403


def test_the_overview_follows_a_job_and_a_nodes_death(cluster, page, trace):
    nodes = cluster.start(3, store_bytes=100 * MIB)
    page.browser.get(tenure.dashboard_url())
    page.wait_for("h2", "3 alive, 0 dead")
    page.wait_for("span", " of 300 MiB")
    refs = [gated.remote(trace, "gate") for _ in range(50)]
    page.wait_for("tr.line", "0 / 50")
    trace.open("gate")
    page.wait_for("tr.line", "50 / 50")

    def heights():
        return page.evaluate(".throughput .curve", "each.getBBox().height")

    eventually(lambda: get(echo.remote(True)) and heights()[0] > 0, "the plot of throughput to move")
    nodes[0].kill()
    page.wait_for(".cell.dead", "dead")
    page.photograph("overview")
    del refs


def test_only_a_node_that_is_missed_has_a_red_tile(cluster, page):
    drained, crashed, _ = cluster.start(3)
    page.browser.get(tenure.dashboard_url())
    node = get(
        tenure.remote(lambda: tenure.get_runtime_context().get_node_id()).options(**drained.pin).remote()
    )
    say(cluster, "drain", node)
    page.wait_for("h2", "2 alive, 0 dead")
    crashed.kill()
    page.wait_for("h2", "1 alive, 1 dead")
    assert samples(fetch(tenure.dashboard_url() + "metrics")[1], "nodes_missing") == [1]
    cluster.add_node(cpus=2)
    page.wait_for("h2", "2 alive, 0 dead")
    assert len(page.evaluate(".cell")) == 2


def test_each_count_leads_to_its_tasks_and_their_errors_are_text(cluster, page, trace):
    cluster.start()
    markup = "<img src=x onerror=alert(1)>"
    finish(fail.remote(ValueError(markup)), tenure.remote(time.sleep).remote(0.1))
    held_up = echo.remote(gated.remote(trace, "gate"))
    for kind, text in [("failed", markup), ("slowest", "sleep"), ("running", "waits for its input")]:
        page.browser.get(tenure.dashboard_url() + "#overview")
        page.click(f"tr.job a[href*='list={kind}']")
        page.wait_for("tr.item", text)
        assert page.evaluate("img") == []
        page.photograph(f"tasks-{kind}")
    del held_up


def test_a_name_leads_to_its_runs_and_the_stage_that_was_slow_is_marked(cluster, page, script):
    cluster.start()
    stage = "tenure.get(tenure.remote(time.sleep).options(name='<i>constructor').remote({}))\n"
    run_job(cluster, script, stage.format(0))
    run_job(cluster, script, stage.format(4) + "raise KeyError('<img src=x>')")
    page.browser.get(tenure.dashboard_url())
    page.click("a[href$='job=nightly']")
    eventually(lambda: page.evaluate("tr.line:has(.badge) td")[:1] == ["<i>constructor"], "the slow stage")
    page.wait_for("summary", "KeyError: '<img src=x>'")
    assert page.evaluate("img, i") == []
    page.photograph("history")


def test_a_jobs_owner_share_and_reason_for_waiting_are_shown_everywhere(cluster, page, trace):
    cluster.add_node(cpus=2)
    os.environ["TENURE_USER"] = "ada"
    tenure.init(cluster.address, name='what "if"', account="research")
    refs = [gated.remote(trace, "gate") for _ in range(100)]

    def share():
        return ask(cluster, "jobs")["jobs"][0]["share"] or {}

    eventually(lambda: (it := share()).get("waiting") and it["cpus"] == it["cpus_entitled"] == 2, "a wait")
    why = share()["waiting"]
    assert all(text in say(cluster, "jobs") for text in ("ada", "research", "2 / 2", why))
    labels = {"name": 'what "if"', "user": "ada", "account": "research"}
    metrics = fetch(tenure.dashboard_url() + "metrics")[1]
    assert samples(metrics, "job_cpus", **labels) == [2]
    assert samples(metrics, "job_waiting", reason=why, **labels) == [1]
    page.browser.get(tenure.dashboard_url())
    for text in ("ada, for research", f"2 / 2{why}"):
        page.wait_for("tr.job", text)
    del refs


def test_a_thousand_nodes_fit_on_a_screen_and_one_can_be_found(cluster, page):
    cluster.start()
    page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": A_THOUSAND_NODES})
    page.browser.get(tenure.dashboard_url())
    page.wait_for("h2", "989 alive, 11 dead")
    boxes = page.evaluate(".cell", "each.getBoundingClientRect().toJSON()")
    assert len(boxes) == 1000
    assert min(min(box["width"], box["height"]) for box in boxes) >= 16
    assert boxes[-1]["bottom"] <= page.browser.execute_script("return innerHeight")
    page.photograph("thousand")
    page.browser.find_element("css selector", "input[placeholder^=Find]").send_keys("rack7-13")
    page.browser.find_element("css selector", ".cell:not(.dimmed)").click()
    page.wait_for(".details", "rack7-13")


def test_memory_leads_to_a_result_and_its_lineage(cluster, page, trace):
    cluster.start(2)
    left, right = make.remote(trace, 1), make.remote(trace, 2)
    total = add.options(name="total").remote(add.options(name="subtotal").remote(left, right), right)
    finish(total)
    del left, right
    page.browser.get(tenure.dashboard_url() + "#memory")
    page.wait_for("tr.item", "total")
    page.photograph("memory")
    page.click(f"a[href$='{total.hex()}']")
    page.wait_for("dd", "1 handle in its owner")
    assert sorted(page.evaluate(".lineage .name")) == ["make", "make", "subtotal", "total"]
    assert len(page.evaluate(".lineage path")) == 4
    page.photograph("result")
    page.click(".lineage a.released")
    page.wait_for("h2 .badge", "released")


def test_what_a_task_prints_is_shown_as_text_and_never_run(cluster, page):
    cluster.start()
    markup = "<img src=x onerror=alert(1)>"
    get(tenure.remote(lambda: print(markup)).options(name=markup).remote())
    for tab, selector in [("logs", "pre"), ("overview", "tr.line")]:
        page.browser.get(f"{tenure.dashboard_url()}#{tab}")
        page.wait_for(selector, markup)
        assert page.evaluate("img") == []
        page.photograph(f"markup-{tab}")


def test_prometheus_scrapes_the_metrics(cluster, tmp_path):
    privileges.require(shutil.which("prometheus") and shutil.which("promtool"), "prometheus")
    cluster.start(2)
    finish(*[echo.remote() for _ in range(7)], fail.remote(ValueError()))
    lint = ["promtool", "check", "metrics"]
    subprocess.run(lint, input=fetch(tenure.dashboard_url() + "metrics")[1], text=True, check=True)

    query = Prometheus(tmp_path, [cluster.address], token=ask(cluster, "dashboard")["key"]).query
    eventually(lambda: query("sum(tenure_tasks_finished_total)") == ["8"], "a scrape with every task counted")
    assert query("sum(tenure_tasks_failed_total)") == ["1"]
    assert query("sum(tenure_cpus)") == ["4"]
    assert query("tenure_jobs") == query("up") == ["1"]
