"""The runtime shares its process with the user's code, whose streams, signals and forks must not harm it."""

import os
import signal
import socket
from pathlib import Path

import pytest


def test_output_of_a_driver_with_closed_standard_streams_does_not_land_in_its_values(site):
    """The store would otherwise become descriptor 1, and the spill file 2."""
    driver = site.start("""
        import contextlib
        import numpy as np
        def native_library_prints():
            with contextlib.suppress(OSError):
                os.write(1, b"solver: step too small\\n" * 100)
        os.closerange(0, 3)
        tenure.init()
        native_library_prints()
        zeros = tenure.put(np.zeros(1_000_000, np.uint8))
        native_library_prints()
        report(int(np.count_nonzero(tenure.get(zeros))))
        """)
    assert driver.read() == 0


@pytest.mark.parametrize("address", ["local", "auto"])
@pytest.mark.parametrize("closed", ["before", "after"])
def test_a_driver_opens_nothing_in_the_place_of_a_closed_standard_stream(site, address, closed):
    driver = site.start(f"""
        if "{closed}" == "before":
            os.closerange(0, 3)
        tenure.init("{address}", num_cpus={1 if address == "local" else None})
        if "{closed}" == "after":
            os.closerange(0, 3)
        report("started")
        pause()
        report(run(lambda data: print("a line for the log") or len(data), tenure.put(bytes(1_000_000))))
        report([os.path.realpath(f"/proc/self/fd/{{number}}") for number in range(3)])
        """)
    driver.read()
    site.add_nodes()
    driver.go_on()
    assert driver.read() == 1_000_000
    assert driver.read() == [os.devnull] * 3


def test_a_node_opens_nothing_in_the_place_of_a_closed_standard_stream(site):
    node = site.cluster.add_node(prefix=["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"])
    driver = site.start("""
        def print_and_sum(data):
            os.write(1, b"solver: step too small\\n")
            return sum(data), os.getppid()
        report(run(print_and_sum, tenure.put(bytes(1_000_000))))
        """)
    total, fork_server = driver.read()
    assert total == 0

    def streams(pid):
        return [os.readlink(f"/proc/{pid}/fd/{number}").partition(":")[0] for number in range(3)]

    assert streams(node.process.pid) == [os.devnull] * 3
    # The node gives its fork server a pipe for output, and logs what comes through it.
    assert streams(fork_server) == [os.devnull, "pipe", "pipe"]


def test_driver_that_does_not_ignore_sigpipe_outlasts_crashes_of_nodes(site):
    """A write to a dead node's connection must not raise SIGPIPE. That is a race. The driver is held for
    a moment at each crash to make it likely, and there are up to 30."""
    nodes = site.add_nodes(6)
    driver = site.start("""
        import signal
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        size = tenure.remote(len).options(scheduling_strategy="SPREAD")
        while not os.path.exists(sys.argv[1] + "/go"):
            report(sum(tenure.get([size.remote(bytes(50_000)) for _ in range(1000)])))
        """)
    driver.read()
    for number in range(30):
        if site.watch(driver.has_ended, 0.7):
            break
        driver.pause()
        for node in nodes[number % 2 :: 2]:
            node.process.kill()
            node.process.wait()
            node.start()
        driver.resume()
    driver.go_on()
    assert driver.process.wait(60) != -signal.SIGPIPE
    driver.finish()


FORK = """
        import signal, warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        def fork():
            reader, writer = os.pipe()
            if (child := os.fork()) == 0:
                os.write(writer, b"!")
                signal.alarm(120)
                signal.pause()
            os.read(reader, 1)
            return child
"""


@pytest.fixture
def children():
    """The ids of forked children, which are killed when the test ends."""
    pids = []
    yield pids
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def sockets_of(pid: int) -> list[str]:
    links = (os.readlink(link) for link in Path(f"/proc/{pid}/fd").iterdir())
    return [link for link in links if link.startswith("socket:")]


@pytest.mark.parametrize("parent", ["driver", "local driver", "worker"])
def test_a_forked_child_has_only_the_sockets_that_its_parent_opened_for_itself(site, children, parent):
    site.add_nodes()
    driver = site.start(f"""{FORK}
        import socket
        def fork_with_socket():
            with socket.socket() as own:
                return fork(), os.readlink(f"/proc/self/fd/{{own.fileno()}}")
        if "{parent}" == "local driver":
            tenure.init("local", num_cpus=1)
        assert len(run(bytes, tenure.put(bytes(5_000_000)))) == 5_000_000
        report(run(fork_with_socket) if "{parent}" == "worker" else fork_with_socket())
        report(run(abs, -1))
        pause()
        """)
    child, own = driver.read()
    children.append(child)
    assert sockets_of(child) == [own]
    assert driver.read() == 1


def test_a_forked_child_keeps_what_has_taken_the_number_of_a_closed_socket(site, children):
    driver = site.start(f"""{FORK}
        import socket
        tenure.init()
        tenure.shutdown()
        own = [socket.socket() for _ in range(50)]
        report(fork())
        """)
    children.append(driver.read())
    assert len(sockets_of(children[0])) == 50


@pytest.mark.parametrize("ending", ["shutdown", "death"])
def test_a_drivers_port_is_free_after_it_though_a_forked_child_lives(site, children, monkeypatch, ending):
    site.add_nodes()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        monkeypatch.setenv("TENURE_PORT", str(probe.getsockname()[1]))
    first = site.start(f"""{FORK}
        run(abs, -1)
        report(fork())
        if "{ending}" == "death":
            os._exit(1)
        for _ in range(20):
            tenure.shutdown()
            tenure.init()
        tenure.shutdown()
        """)
    children.append(first.read())
    assert first.process.wait(60) == (ending == "death"), first.output()
    second = site.start("report(run(abs, -2))")
    assert second.read() == 2, second.output()
