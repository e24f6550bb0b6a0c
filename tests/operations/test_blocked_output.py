"""No head, node or driver stops because nobody reads its output."""

import contextlib
import os
import subprocess
import sys
import textwrap
import time

import pytest

from support import PATIENCE_S


@contextlib.contextmanager
def logs_to_pipe(site, machine):
    """Restart it with its output on a pipe that nobody reads. Gives the function that fills the pipe."""
    os.mkfifo(path := site.root / "pipe")
    with open(os.open(path, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        machine.kill()
        machine.log = path
        machine.start()
        assert site.watch(lambda: site.tenure("status").returncode == 0, 20)
        site.cluster.wait_for_nodes()
        yield lambda: all(pipe.write(b".") for _ in range(1 << 20))


def test_head_admits_drivers_while_nobody_reads_its_log(site):
    site.add_nodes()
    with logs_to_pipe(site, site.cluster.head) as fill:
        fill()
        for _ in range(2):
            driver = site.start("report(outcome(lambda: tenure.init() and None) or run(abs, -1))")
            assert driver.read() == 1, driver.output()


def test_node_outlasts_a_restart_of_the_head_while_nobody_reads_its_log(site):
    (node,) = site.add_nodes()
    with logs_to_pipe(site, node) as fill:
        driver = site.start("report(run(abs, -1)); pause(); report(run(abs, -2))")
        assert driver.read() == 1
        fill()
        site.cluster.head.kill()
        time.sleep(3)
        site.cluster.head.start()
        driver.go_on()
        assert driver.read() == 2, driver.output()


def test_node_replaces_crashed_workers_and_ends_while_nobody_reads_its_log(site):
    (node,) = site.add_nodes()
    with logs_to_pipe(site, node) as fill:
        fill()
        driver = site.start("report([run(os.abort), run(os.system, 'echo hello'), run(abs, -1)])")
        assert driver.read() == ["error", 0, 1], driver.output()
        node.process.terminate()
        assert node.process.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_driver_finishes_and_exits_while_nobody_reads_its_output(stream):
    source = f"""
        import sys, tenure
        tenure.init(num_cpus=1)
        speak = tenure.remote(lambda number: print(number, "x" * 10_000, file=sys.{stream}) or number)
        assert tenure.get([speak.remote(number) for number in range(200)]) == list(range(200))
    """
    with subprocess.Popen(
        [sys.executable, "-c", textwrap.dedent(source)], **{stream: subprocess.PIPE}
    ) as driver:
        try:
            assert driver.wait(PATIENCE_S) == 0
        finally:
            driver.kill()
