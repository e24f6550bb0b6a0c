"""A driver's life: `init`, `shutdown`, its secret, its script's modules, and what its tasks print."""

import os
import stat
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

import tenure
from support import MIB, PATIENCE_S
from support.clusters import free_port, own_loopback
from support.processes import command, is_running, started_by_this_test
from support.tasks import digest, echo, gated, get, noise, process_id, where
from support.trace import eventually
from tenure.exceptions import TenureError


def test_the_first_remote_call_starts_a_runtime_on_this_machines_cores():
    task = tenure.remote(lambda: 42)
    assert not tenure.is_initialized()
    assert get(task.remote()) == 42
    assert tenure.is_initialized()
    assert 1 <= tenure.cluster_resources()["CPU"] <= os.cpu_count()


def test_threads_that_race_to_make_the_first_call_share_one_runtime():
    start = threading.Barrier(8)

    def first_call(number):
        start.wait()
        return echo.remote(number)

    with ThreadPoolExecutor(8) as pool:
        assert get(list(pool.map(first_call, range(8)))) == list(range(8))


def test_init_sizes_the_local_node():
    tenure.init(num_cpus=3, resources={"licence": 2}, object_store_memory=64 * MIB)
    resources = tenure.cluster_resources()
    assert (resources["CPU"], resources["licence"], resources["object_store_memory"]) == (3, 2, 64 * MIB)


def test_a_node_is_refused_more_cpus_than_it_can_count():
    with pytest.raises(ValueError, match="from 0 to 65536"):
        tenure.init(num_cpus=2**44)
    tenure.init(num_cpus=65536)
    assert get([echo.options(num_cpus=32768).remote(number) for number in range(4)]) == [0, 1, 2, 3]


def test_a_second_init_is_an_error_unless_it_is_excused(local):
    handle = tenure.put(1)
    with pytest.raises(RuntimeError, match="ignore_reinit_error"):
        tenure.init()
    tenure.init(ignore_reinit_error=True)
    assert get(handle) == 1


def test_init_names_an_unknown_option():
    with pytest.raises((TypeError, ValueError), match="num_cups"):
        tenure.init(num_cups=1)
    assert not tenure.is_initialized()


def test_runtime_env_sets_variables_for_one_job_only(cluster):
    read = tenure.remote(lambda: os.environ.get("DESK"))
    cluster.add_node()
    tenure.init(address=cluster.address, runtime_env={"env_vars": {"DESK": "rates"}})
    assert get([read.remote(), tenure.remote(lambda: tenure.get(read.remote())).remote()]) == ["rates"] * 2
    tenure.shutdown()
    tenure.init(address=cluster.address)
    assert get(read.remote()) is None


def test_shutdown_closes_the_store_without_the_garbage_collector(script):
    driver = script("""
        import gc, os, tenure
        gc.disable()
        tenure.init(num_cpus=1)
        tenure.shutdown()
        files = [os.path.realpath(file) for file in os.scandir("/proc/self/fd")]
        assert not [file for file in files if "tenure-store" in file or "tenure.spill" in file]
    """)
    driver.succeed()


def test_init_works_again_after_shutdown_and_nothing_piles_up():
    def one_life():
        tenure.init(num_cpus=1)
        assert digest(get(echo.remote(noise(1)))) == digest(noise(1))
        tenure.shutdown()
        assert not tenure.is_initialized()
        tenure.shutdown()

    def footprint():
        return len(os.listdir("/proc/self/fd")), len(os.listdir("/proc/self/task"))

    one_life()
    descriptors, threads = footprint()
    for _ in range(5):
        one_life()
    eventually(
        lambda: footprint()[0] <= descriptors and footprint()[1] <= threads, "files and threads to close"
    )
    eventually(lambda: not started_by_this_test(), "the workers to end")


@pytest.mark.parametrize("init_again", [False, True])
def test_a_handle_used_after_shutdown_says_so(local, init_again):
    old = tenure.put("old")
    tenure.shutdown()
    if init_again:
        tenure.init(num_cpus=1)
        new = tenure.put("new")
        assert old != new
    for use in (get, lambda h: tenure.wait([h]), echo.remote, lambda h: tenure.put([h]), tenure.cancel):
        with pytest.raises((TenureError, RuntimeError), match=r"shut ?down"):
            use(old)
    del old
    assert get(new if init_again else echo.remote("new")) == "new"


def test_shutdown_wakes_those_who_wait(local, trace):
    handle = gated.remote(trace, "gate")
    with ThreadPoolExecutor(1) as pool:
        waiting = [pool.submit(tenure.get, handle), handle.future()]
        trace.wait_for("gate")
        tenure.shutdown()
        for future in waiting:
            assert isinstance(future.exception(PATIENCE_S), TenureError | RuntimeError)


def test_shutdown_cancels_what_is_pending_and_frees_what_was_held(cluster, trace):
    cluster.start(cpus=1)
    held = tenure.remote(noise).remote(1)
    cluster.wait_until_stored()
    for _ in range(5):
        gated.remote(trace, "gate", held)
    worker = trace.wait_for("gate").pid
    tenure.shutdown()
    eventually(lambda: not is_running(worker), "the job's worker to end")
    cluster.wait_until_empty()
    tenure.init(address=cluster.address)
    assert get(echo.remote(1)) == 1
    assert trace.count("gate") == 1


def test_the_address_is_read_from_the_environment(cluster):
    node = cluster.add_node()
    os.environ["TENURE_ADDRESS"] = cluster.address
    assert get(where.remote()) == node.name


def test_an_address_may_list_several_heads(cluster):
    node = cluster.add_node()
    tenure.init(address=f"{own_loopback()}:{free_port()},{cluster.address}")
    assert get(where.remote()) == node.name


def test_jobs_do_not_share_workers(cluster, script):
    cluster.start(cpus=1)
    mine = get(process_id.remote())
    other = script(f"""
        import os, tenure
        tenure.init(address={cluster.address!r})
        print(tenure.get(tenure.remote(lambda: os.getpid()).remote()))
    """)
    assert int(other.succeed()) != mine


@pytest.mark.parametrize("address", ["no-port-here:", "127.0.0.1:99999"])
def test_a_malformed_address_is_named(address):
    with pytest.raises((TenureError, ValueError, ConnectionError), match=address):
        tenure.init(address=address)


def test_an_unreachable_address_is_named_and_init_may_be_tried_again():
    address = f"{own_loopback()}:{free_port()}"
    with pytest.raises((TenureError, ConnectionError), match=address):
        tenure.init(address=address)
    assert not tenure.is_initialized()
    tenure.init(num_cpus=1)
    assert get(echo.remote(1)) == 1


def test_a_wrong_token_is_refused_with_the_remedy(cluster):
    cluster.add_node()
    right, os.environ["TENURE_TOKEN"] = os.environ["TENURE_TOKEN"], "0" * 64
    with pytest.raises((TenureError, ConnectionError), match="TENURE_TOKEN"):
        tenure.init(address=cluster.address)
    for verb in ("node", "status"):
        refused = command(verb, f"--address={cluster.address}")
        assert refused.returncode != 0
        assert "TENURE_TOKEN" in refused.stderr
    os.environ["TENURE_TOKEN"] = right
    cluster.connect()
    assert len(cluster.members()) == 2


def test_the_secret_is_made_on_first_use_for_its_user_alone(cluster):
    token = Path.home() / ".config/tenure/token"
    assert not token.exists()
    del os.environ["TENURE_TOKEN"]
    cluster.head.kill()
    cluster.head.start()
    cluster.start(3)
    assert stat.S_IMODE(token.stat().st_mode) == 0o600
    assert (
        command("status", f"--address={cluster.address}", TENURE_TOKEN=token.read_text().strip()).returncode
        == 0
    )


def test_ctrl_c_interrupts_get_and_wait_and_the_job_carries_on(script, tmp_path):
    driver = script(f"""
        import os, time, tenure

        @tenure.remote(max_retries=0)
        def slow():
            print("running")
            while not os.path.exists("{tmp_path}/open"):
                time.sleep(0.01)
            return 42

        tenure.init(num_cpus=1)
        handle = slow.remote()
        for block in (tenure.get, tenure.wait):
            try:
                print("about to", block.__name__)
                block([handle])
            except KeyboardInterrupt:
                print("interrupted", block.__name__)
        print("answer", tenure.get(handle))
    """)
    driver.wait_for_output("running")
    for call in ("get", "wait"):
        driver.wait_for_output(f"about to {call}")
        driver.press_ctrl_c()
        driver.wait_for_output(f"interrupted {call}")
    (tmp_path / "open").touch()
    assert "answer 42" in driver.succeed()


def test_a_ray_program_with_functions_and_classes_in_main_runs_unchanged(script):
    driver = script("""
        import dataclasses
        import tenure as ray

        print("the script runs once")
        RATE = 2

        @dataclasses.dataclass
        class Trade:
            size: int

        class Rejected(Exception):
            pass

        @ray.remote
        def grow(trade):
            if trade.size > 10:
                raise Rejected(trade.size)
            return Trade(trade.size * RATE)

        ray.init(num_cpus=1, include_dashboard=False, logging_level="ERROR")
        assert ray.get(grow.remote(grow.remote(Trade(3)))) == Trade(12)
        try:
            ray.get(grow.remote(Trade(11)))
        except Rejected as error:
            assert isinstance(error, ray.exceptions.RayTaskError)
            print("rejected")
    """)
    assert driver.succeed().splitlines() == ["the script runs once", "rejected"]
    assert driver.stderr == ""


def test_a_function_with_no_source_file_may_be_redefined_as_in_a_notebook(local):
    for version in (1, 2):
        cell = {"__name__": "__main__", "tenure": tenure}
        exec(f"@tenure.remote\ndef model(): return {version}", cell)
        assert get(cell["model"].remote()) == version


@pytest.mark.parametrize("runtime", ["local", "cluster"])
def test_modules_beside_the_script_are_importable_in_tasks(cluster, script, tmp_path, runtime):
    cluster.add_node()
    (tmp_path / "pricing.py").write_text("def price(): return 40")
    (tmp_path / "fees").mkdir()
    (tmp_path / "fees/__init__.py").write_text("FEE = 2")
    driver = script(f"""
        import pricing, tenure

        @tenure.remote
        def with_fee():
            import fees
            return tenure.get(tenure.remote(pricing.price).remote()) + fees.FEE

        tenure.init({cluster.address if runtime == "cluster" else None!r})
        print(tenure.get(with_fee.remote()))
    """)
    assert driver.succeed() == "42\n"


def test_what_a_task_prints_and_logs_reaches_its_own_driver_once(cluster, script, trace):
    cluster.add_node(cpus=2)
    source = """
        import logging, os, subprocess, sys, tenure
        from pathlib import Path
        from support.trace import Trace
        job, trace = os.environ["JOB"], Trace(Path(os.environ["TRACE"]))

        @tenure.remote
        def talk():
            print(job, "print")
            print(job, "stderr", file=sys.stderr)
            logging.getLogger("model").warning("%s logging", job)
            os.write(1, f"{job} native\\n".encode())
            subprocess.run(["echo", job, "subprocess"])
            tenure.get(tenure.remote(lambda: print(job, "nested")).remote())
            trace.stop_at("gate")

        tenure.get(talk.remote())
    """
    jobs = {
        job: script(source, JOB=job, TRACE=str(trace.folder), TENURE_ADDRESS=cluster.address) for job in "AB"
    }
    lines = ["print", "stderr", "logging", "native", "subprocess", "nested"]
    for job, driver in jobs.items():
        for line in lines:
            driver.wait_for_output(f"{job} {line}")
    trace.open("gate")
    for job, driver in jobs.items():
        driver.succeed()
        assert f"{job} print" in driver.stdout
        assert f"{job} stderr" in driver.stderr
        assert [driver.output.count(f" {line}") for line in lines] == [1] * len(lines)


def test_a_tasks_last_words_reach_a_driver_that_exits_at_once(cluster, script):
    cluster.add_node()
    driver = script(
        """
        import tenure
        tenure.get(tenure.remote(lambda: print("last words")).remote())
        """,
        TENURE_ADDRESS=cluster.address,
    )
    assert "last words" in driver.succeed()


def test_a_flood_of_output_and_bytes_that_are_not_text_do_no_harm(script):
    driver = script("""
        import os, tenure

        @tenure.remote
        def flood():
            os.write(1, b"\\xff\\xfe\\n")
            print("x" * 5_000_000)
            for number in range(50_000):
                print(number)
            return 42

        assert tenure.get(flood.remote()) == 42
    """)
    driver.succeed()


def test_a_task_that_closes_its_output_does_not_silence_the_next(script):
    driver = script("""
        import io, sys, tenure
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(lambda: io.TextIOWrapper(sys.stdout.buffer).close()).remote())
        tenure.get(tenure.remote(lambda: print("still heard")).remote())
    """)
    assert "still heard" in driver.succeed()


def test_output_that_the_driver_cannot_show_does_not_fill_its_memory(script):
    driver = script("""
        import os, sys, tenure
        os.dup2(os.pipe()[1], 1)  # nobody reads it

        @tenure.remote
        def flood():
            for number in range(1000):
                print(number, "x" * (1 << 20))

        tenure.init(num_cpus=1)
        tenure.get(flood.remote())
        status = open("/proc/self/status").read()
        print(int(status.partition("RssAnon:")[2].split()[0]) >> 10, file=sys.stderr)
        os._exit(0)
    """)
    driver.succeed()
    assert int(driver.stderr.split()[0]) < 400


def test_driver_shows_output_though_eventlet_has_removed_poll(script):
    driver = script("""
        import select, tenure
        del select.poll, select.select  # The one that eventlet puts in its place fails on a file.
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(print).remote(6 * 7_000))
        """)
    assert driver.exit_code() == 0 and ") 42000" in driver.output


def test_driver_whose_threads_gevent_has_replaced_is_refused(monkeypatch):
    monkeypatch.setitem(sys.modules, "gevent.monkey", SimpleNamespace(is_module_patched="threading".__eq__))
    with pytest.raises(RuntimeError, match="thread=False"):
        tenure.init(num_cpus=1)
