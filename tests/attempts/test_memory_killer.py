"""When memory runs out, a node kills the task that has the most, counting the task's subprocesses."""

import contextlib
import os
import threading
import time
from pathlib import Path

import pytest

from support.firms import Firm
from support.privileges import with_mount
from support.trace import eventually

pytestmark = pytest.mark.privileged

# `hog` fills 300 MB, and memory is short from then until it has died.
HOG = """
    import os, sys, time
    data = b"x" * 300_000_000
    os.symlink(f"/proc/{os.getpid()}/exe", sys.argv[1])
    time.sleep(120)
    """


@contextlib.contextmanager
def serving_meminfo(path: Path, is_short):
    """Answers each read of a named pipe as `/proc/meminfo` would, so the real machine is in no danger."""

    def unless_unread(name, flags):
        return os.open(name, flags | os.O_NONBLOCK)

    def serve():
        while not done.is_set():
            with contextlib.suppress(OSError), open(path, "w", opener=unless_unread) as pipe:
                pipe.write(f"MemTotal: 2000000 kB\nMemAvailable: {1000 if is_short() else 1500000} kB\n")
            time.sleep(0.005)

    os.mkfifo(path)
    done, server = threading.Event(), threading.Thread(target=serve)
    server.start()
    try:
        yield
    finally:
        done.set()
        server.join()


STARTS = {
    "child": "subprocess.run(command)",
    "grandchild": "subprocess.run(['sh', '-c', '\"$@\"; true', 'sh', *command])",
    "orphan": "subprocess.run(['sh', '-c', '\"$@\" &', 'sh', *command])",
    "own session": "subprocess.run(command, start_new_session=True)",
}


@pytest.mark.parametrize("start", STARTS)
def test_the_task_whose_subprocess_takes_the_memory_is_killed_and_no_other(site, start):
    """The bystander has 100 MB, which it shares with five forked children."""
    meminfo, hog_lives = site.root / "meminfo", site.root / "hog"
    with serving_meminfo(meminfo, hog_lives.exists):
        site.cluster.add_node(2, prefix=with_mount("--bind", meminfo, "/proc/meminfo"))
        bystander = site.start("""
            def work():
                data = b"x" * 100_000_000
                for _ in range(5):
                    if os.fork() == 0:
                        time.sleep(120)
                        os._exit(0)
                with open(reports, "a") as file:
                    print(0, file=file)
                while not os.path.exists(go):
                    time.sleep(0.05)
                return len(data)
            reports, go = sys.argv[1] + "/reports", sys.argv[1] + "/go"
            report(run(work, max_retries=0, timeout=90))
            """)
        assert bystander.read() == 0
        culprit = site.start(f"""
            import subprocess
            command = [sys.executable, "{site.write("hog.py", HOG)}", "{hog_lives}"]
            report(run(lambda: [{STARTS[start]}, time.sleep(120)], max_retries=0))
            """)
        assert culprit.read() == "error" and "OutOfMemoryError" in culprit.output(), culprit.output()
        assert site.watch(lambda: not hog_lives.exists(), 10), "the subprocess outlived its task"
        bystander.go_on()
        assert bystander.read() == 100_000_000, bystander.output()


def test_a_lower_priority_is_killed_before_a_larger_task_and_uses_no_retry(cluster, script, trace):
    """Memory is short from when production has its own, until the first worker of research has died."""

    def is_short():
        return trace.count("production") and os.path.exists(f"/proc/{trace.notes('research')[0].pid}/exe")

    source = """
        def work(name, size):
            data = b"x" * size
            return hold(name) and len(data)

        print(tenure.get(tenure.remote(max_retries=0)(work).remote({!r}, {})))
        """
    firm, meminfo, jobs = Firm(cluster, script, trace), trace.folder / "meminfo", {}
    with serving_meminfo(meminfo, is_short):
        firm.start(prefix=with_mount("--bind", meminfo, "/proc/meminfo"))
        for name, size in [("research", 100_000_000), ("production", 200_000_000)]:
            jobs[name, size] = firm.job(source.format(name, size), account=name)
            trace.wait_for(name)
        eventually(lambda: not is_short(), "a kill")
        for (name, size), job in reversed(jobs.items()):
            trace.open(name)
            assert int(job.succeed()) == size
    assert (trace.count("production"), trace.count("research")) == (1, 2)
