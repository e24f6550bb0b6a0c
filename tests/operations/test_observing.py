"""`tenure memory`, `jobs`, `logs` and `timeline`, and what a driver shows of repeated output."""

import itertools
import json
import os
import signal
import sys
from pathlib import Path

import pytest

import tenure
from support import MIB
from support.looking import ask, fetch, next_line, say
from support.processes import command
from support.tasks import echo, fail, finish, gated, get, make, noise
from support.trace import eventually

OTHER_JOB = """
    import time, tenure
    tenure.init()
    kept = tenure.put(bytes(3 << 20))
    tenure.get(tenure.remote(lambda: print("from the other job")).remote())
    print("ready")
    time.sleep(600)
"""


def this_job(answer: dict) -> dict:
    [job] = [job for job in answer["jobs"] if job["id"] == tenure.get_runtime_context().get_job_id()]
    return job


def test_memory_is_charged_to_the_job_and_line_that_made_it(cluster, trace, script):
    cluster.start(2)
    script(OTHER_JOB, TENURE_ADDRESS=cluster.address).wait_for_output("ready")
    line = next_line()
    large = [make.remote(trace, seed, (2 + seed) * MIB) for seed in range(3)]
    small = [tenure.put(number) for number in range(20_000)]
    finish(*large)

    ours, theirs = ask(cluster, "memory")["jobs"]
    made, put = ours["lines"]
    assert (made["file"], made["line"], made["maker"]) == (__file__, line, "make")
    assert (made["stored_bytes"] // MIB, made["held_results"], made["largest"]) == (9, 3, large[-1].hex())
    assert (put["line"], put["maker"], put["held_results"]) == (line + 1, "put", len(small))
    assert (theirs["program"], theirs["stored_bytes"] // MIB) == ("script0.py", 3)
    assert f"{__file__}:{line}" in say(cluster, "memory")
    assert [job["id"] for job in ask(cluster, "memory", "--job=script0.py")["jobs"]] == [theirs["id"]]


def test_what_only_a_recipe_keeps_is_told_from_what_is_held(cluster):
    cluster.start()
    derived = echo.remote(tenure.put(noise(0)))
    finish(derived)

    def retained():
        return {
            line["maker"]: line["retained_bytes"] // MIB for line in this_job(ask(cluster, "memory"))["lines"]
        }

    eventually(lambda: retained() == {"put": 1, "<lambda>": 0}, "the input to be let go")


def test_a_call_through_the_executor_is_charged_to_the_users_line(cluster):
    cluster.start()
    with tenure.Executor() as executor:
        line = next_line()
        executor.submit(abs, -1).result()
    [made] = this_job(ask(cluster, "jobs"))["lines"]
    assert (made["file"], made["line"]) == (__file__, line)


def test_a_name_for_every_task_does_not_fill_the_table_of_sites(cluster):
    cluster.start()
    get([echo.options(name=f"task {number}").remote() for number in range(500)])
    lines = this_job(ask(cluster, "jobs"))["lines"]
    assert len(lines) < 50
    assert sum(line["tasks"]["succeeded"] for line in lines) == 500


def test_jobs_counts_tasks_by_line_including_those_that_tasks_submit(cluster, trace):
    cluster.start(2)
    get(tenure.remote(lambda: get([echo.options(name="child").remote() for _ in range(5)])).remote())
    finish(fail.remote(ValueError()))
    held_up = echo.options(name="after").remote(gated.remote(trace, "gate"))
    trace.wait_for("gate")

    job = this_job(ask(cluster, "jobs"))
    assert (job["state"], job["pid"], job["running"]) == ("running", os.getpid(), 1)
    assert job["tasks"] == {"submitted": 9, "succeeded": 6, "failed": 1, "pending": 2, "rebuilt": 0}
    assert {line["maker"]: line["tasks"]["submitted"] for line in job["lines"]}["child"] == 5
    assert "6 / 9" in say(cluster, "jobs")
    del held_up


def test_a_job_that_has_ended_is_listed_and_keeps_its_logs(cluster, script):
    cluster.start()
    script(OTHER_JOB.replace("600", "0"), TENURE_ADDRESS=cluster.address).succeed()
    get(tenure.remote(lambda: print("from this job")).remote())
    eventually(lambda: ask(cluster, "jobs")["jobs"][1]["state"] == "succeeded", "the job to be seen to end")
    ended = ask(cluster, "jobs")["jobs"][1]
    assert (ended["program"], ended["runs"], ended["tasks"]["succeeded"]) == ("script0.py", 1, 1)
    lines = ask(cluster, "logs", f"--job={ended['id'][:8]}")["lines"]
    assert [line["text"] for line in lines] == ["from the other job"]
    assert "tenure jobs" in command("logs", "--job=nobody.py", f"--address={cluster.address}").stderr


def test_logs_are_found_by_task_even_if_the_driver_shows_none(cluster, capfd):
    cluster.add_nodes(2)
    tenure.init(cluster.address, log_to_driver=False)
    speak = tenure.remote(lambda text: print(text, file=sys.stderr))
    refs = [speak.options(name=name).remote(f"{name} {n}") for n, name in enumerate(["tick", "tock", "tick"])]
    get(refs)

    def texts(*filters):
        return sorted(line["text"] for line in ask(cluster, "logs", *filters)["lines"])

    assert texts("--task=tick") == ["tick 0", "tick 2"]
    assert texts(f"--task={refs[2].hex()}") == ["tick 2"]
    assert len(texts("-n2")) == 2
    assert ") tock 1" in say(cluster, "logs")
    tenure.shutdown()
    assert "tick" not in capfd.readouterr().err


def test_a_flood_of_output_keeps_its_end_and_says_what_was_lost(cluster):
    cluster.add_node()
    tenure.init(cluster.address, log_to_driver=False)
    get(tenure.remote(lambda: [print(f"{number:9999}") for number in range(3000)]).remote())
    log = ask(cluster, "logs", "-n3000")
    assert 0 < len(log["lines"]) * 10_000 <= 8 * MIB
    assert log["lost_bytes"] + len(log["lines"]) * 10_000 == 30_000_000


def test_a_repeated_line_reaches_the_driver_once_with_a_count(script):
    driver = script("""
        import time, tenure
        tenure.init(num_cpus=2)
        warn = tenure.remote(lambda times: [print("the curve is stale") for _ in range(times)])
        tenure.get([warn.remote(10) for _ in range(10)])
        tenure.get(tenure.remote(lambda: print("the end")).remote())
        time.sleep(600)
    """)
    driver.wait_for_output("the curve is stale [repeated 99 more times]")
    assert driver.stdout.count("the curve is stale") == 2
    assert driver.stdout.count("the end") == 1


def test_a_count_is_not_lost_when_the_driver_exits(script):
    output = script("""
        import tenure
        tenure.get(tenure.remote(lambda: [print("again") for _ in range(3)]).remote())
    """).succeed()
    assert output.splitlines()[-1].endswith("again [repeated 2 more times]")


def test_the_timeline_has_each_run_on_its_workers_track(cluster, trace, tmp_path):
    cluster.start(2)
    refs = [make.remote(trace, seed) for seed in range(20)]
    finish(*refs, fail.remote(ValueError()))
    running = gated.remote(trace, "gate")
    trace.wait_for("gate")

    tenure.timeline(tmp_path / "timeline.json")
    events = json.loads((tmp_path / "timeline.json").read_text())
    runs = sorted((it for it in events if it.get("cat") == "task"), key=lambda run: (run["tid"], run["ts"]))
    ends = {run["args"]["task"]: run["args"]["end"] for run in runs}
    assert [ends[ref.hex()] for ref in [*refs, running]] == ["returned"] * 20 + ["still_running"]
    assert [run["args"]["end"] for run in runs if run["name"] == "fail"] == ["raised"]
    for earlier, later in itertools.pairwise(runs):
        assert earlier["tid"] != later["tid"] or earlier["ts"] + earlier["dur"] <= later["ts"]
    named = {event["tid"] for event in events if event["name"] == "thread_name"}
    assert {event["tid"] for event in events if event["ph"] == "X"} == named
    assert len(json.loads(say(cluster, "timeline"))["traceEvents"]) == len(tenure.timeline()) == len(events)


def test_the_timeline_has_starts_imports_and_downloads(cluster, script, tmp_path):
    maker, reader = cluster.add_nodes(2)
    (tmp_path / "slow_rates.py").write_text("import time; time.sleep(0.3)")
    source = f"""
        import json, time, tenure
        tenure.init(runtime_env={{"worker_process_setup_hook": lambda: time.sleep(0.3)}})

        @tenure.remote(**{reader.pin})
        def read(*values):
            import slow_rates

        made = [tenure.remote(**{maker.pin})(lambda: bytes(8 << 20)).remote() for _ in range(4)]
        tenure.wait(made, num_returns=4, fetch_local=False)
        tenure.get(read.remote(*made))
        print(json.dumps([[it.hex() for it in made], tenure.timeline()]))
        """
    made, events = json.loads(script(source, TENURE_ADDRESS=cluster.address).succeed())
    [run] = [it for it in events if it["name"] == "read"]
    spans = [it | {"end": it["ts"] + it["dur"]} for it in events if it["ph"] == "X"]
    on_its_track = {it["name"]: it for it in spans if it["tid"] == run["tid"]}
    start, imported, run = (on_its_track[it] for it in ("start worker", "import slow_rates", "read"))
    assert start["end"] <= run["ts"] <= imported["ts"] < imported["end"] <= run["end"]
    assert start["dur"] > 0 and imported["cat"] == "import"
    downloads = [it for it in spans if it["cat"] == "download" and it["pid"] == run["pid"]]
    assert {it["args"]["result"] for it in downloads} >= {*made}
    assert all(it["end"] <= run["ts"] for it in downloads if it["args"]["bytes"] >= 8 * MIB)
    for one, other in itertools.combinations(downloads, 2):
        assert one["tid"] != other["tid"] or one["end"] <= other["ts"] or other["end"] <= one["ts"]


def memory_mib(node, field: str) -> int:
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) >> 10


def test_output_for_a_driver_that_does_not_read_does_not_fill_the_node(cluster, script, trace):
    node = cluster.add_node()
    source = """
        import os, pathlib, tenure
        from support.trace import Trace
        trace = Trace(pathlib.Path(os.environ["TRACE"]))

        @tenure.remote
        def flood():
            trace.stop_at("start")
            for _ in range(1000):
                print("x" * (1 << 20))
            trace.stop_at("flooded")
            print("heard again")

        tenure.get(flood.remote())
    """
    driver = script(source, TENURE_ADDRESS=cluster.address, TRACE=str(trace.folder))
    trace.wait_for("start")
    cluster.head.pause()  # or its verdict would end the flood
    driver.process.send_signal(signal.SIGSTOP)
    trace.open("start")
    trace.wait_for("flooded")
    assert memory_mib(node, "VmHWM") < 400
    driver.process.send_signal(signal.SIGCONT)
    cluster.head.resume()
    driver.wait_for_output("repeated")
    trace.open("flooded")
    assert "heard again" in driver.succeed()


def test_a_log_of_many_short_lines_is_read_in_little_memory(cluster):
    node = cluster.add_node()
    tenure.init(cluster.address, log_to_driver=False)
    flood = tenure.remote(lambda last: print("\n" * 250_000 + last))
    for number in range(30):
        get(flood.remote(str(number)))
    assert [line["text"] for line in ask(cluster, "logs", "--lines=2")["lines"]] == ["", "29"]
    assert memory_mib(node, "VmHWM") < 200


@pytest.mark.usefixtures("only_own_module_checked")
def test_a_timeline_keeps_the_newest_runs_and_costs_the_head_no_more_for_more_nodes(cluster):
    nodes = cluster.start(12, cpus=1)
    for node in nodes:
        task = tenure.remote(int).options(**node.pin)
        last = [task.remote() for _ in range(33_000)]
        get(last)
    before_mib = memory_mib(cluster.head, "VmHWM")
    timeline = json.loads(fetch(tenure.dashboard_url() + "api/timeline")[1])
    assert memory_mib(cluster.head, "VmHWM") - before_mib < 120
    spans = [event for event in timeline["traceEvents"] if event["ph"] == "X"]
    runs = {span["args"]["task"] for span in spans if span["cat"] == "task"}
    assert timeline["is_partial"] and len(runs) + sum(span["cat"] != "task" for span in spans) == 1 << 17
    assert last[-1].hex() in runs


def test_long_lines_on_many_nodes_give_the_newest_that_fit_in_one_answer(cluster):
    nodes = cluster.add_nodes(8, cpus=1)
    tenure.init(cluster.address, log_to_driver=False)
    speak = tenure.remote(lambda number: print(f"{number:<200000}\n", end=""))
    for number in range(160):
        get(speak.options(**nodes[number % 8].pin).remote(number))
    log = ask(cluster, "logs")
    numbers = [int(line["text"]) for line in log["lines"]]
    assert log["is_partial"] and numbers == list(range(160 - 24 * MIB // 200_100, 160))
