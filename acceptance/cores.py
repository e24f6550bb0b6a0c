"""Where the cores go during the main job. It takes the options of `bench.py nightly`.

    python cores.py --fault none

It prints how busy the cores were in each tenth of a second (0 to 9, and # for all), with | at each of the
driver's reads, and then the CPU seconds of each kind of process.
"""

import os
import sys
import threading
import time
from collections import Counter

import psutil

import bench
import risk

SAMPLE_S = 0.1


def cpu_seconds() -> Counter:
    """Only processes that are alive are counted, so take the greatest that each has shown."""
    me, seconds = psutil.Process(), Counter()
    for process in [me, *me.children(recursive=True)]:
        try:
            kind = "driver" if process == me else "workers" if "tenure._worker.fork_server" in process.cmdline() else "nodes"
            times = process.cpu_times()
        except psutil.Error:
            continue
        seconds[kind, "user", process.pid], seconds[kind, "system", process.pid] = times.user, times.system
    return seconds


def watched(run):
    def watch(*arguments):
        strip, done, cores = [], threading.Event(), os.sched_getaffinity(0)
        first = cpu_seconds()
        last = first.copy()

        def sample():
            nonlocal last
            psutil.cpu_percent(percpu=True)
            while not done.wait(SAMPLE_S):
                busy = psutil.cpu_percent(percpu=True)
                strip.append("0123456789#"[int(sum(busy[core] for core in cores) / len(cores) / 10 + 0.2)])
                if len(strip) % 20 == 0:
                    last |= cpu_seconds()

        def marked(function):
            return lambda *arguments: (strip.append("|"), function(*arguments))[1]

        rt = arguments[0]
        rt.get = marked(rt.get)
        threading.Thread(target=sample, daemon=True).start()
        start = time.perf_counter()
        answer = run(*arguments)
        seconds = time.perf_counter() - start
        done.set()

        def report():
            totals = Counter()
            for (kind, mode, _), spent in ((last | cpu_seconds()) - first).items():
                totals[f"{kind} {mode}"] += spent
            print("".join(strip), f"{seconds:.2f} s")
            print(", ".join(f"{kind} {spent:.1f}" for kind, spent in sorted(totals.items())), flush=True)

        threading.Thread(target=report).start()
        return answer

    return watch


if __name__ == "__main__":
    risk.run = watched(risk.run)
    sys.argv += ["--only", "nightly"]
    bench.main()
