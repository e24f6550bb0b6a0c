"""What millions of results cost other calls. It exits with 1 if any case misses its goal.

    python large_tables.py [NAME ...] [--scale X] [--control]

It needs root, iproute2, nftables, 4 CPUs and 20 GB of memory. Each case runs in private namespaces, with its
files under TMPDIR. Set ACCEPTANCE_KEEP to keep the logs.

`--control` takes the cause out of each case and leaves the rest, so it shows that the check can pass.
`--scale` multiplies a case's size. A case that is made small enough passes, so judge a fix at scale 1.
"""

import os
import signal
import subprocess
import sys
import time

import psutil
from scale.cases import Cases, Options, Outcome
from scale.sandbox import GIB, Probe, Site

import tenure

SLOWEST_CALL_S = 1.0
RESULTS_A_TASK = 50
BATCH = 10_000
MB = 1_000_000
CASES = Cases()


def encode(number: int, size: int = 8) -> bytes:
    return number.to_bytes(8, "little") * (size // 8)


@tenure.remote
def echo(number: int) -> int:
    return number


@tenure.remote(num_returns=RESULTS_A_TASK)
def numbered(first: int, size: int) -> list[bytes]:
    return [encode(first + offset, size) for offset in range(RESULTS_A_TASK)]


def make_results(count: int, size: int) -> list:
    refs = []
    for start in range(0, count, BATCH):
        for first in range(start, start + BATCH, RESULTS_A_TASK):
            refs += numbered.remote(first, size)
        tenure.wait(refs[-BATCH:], num_returns=BATCH, fetch_local=False)
    return refs


def drop_by_parts(refs: list) -> None:
    while refs:
        del refs[-BATCH:]
        time.sleep(0.05)


def hoard(address: str, count: int) -> None:
    """A second job. It holds results of 1 KiB until a line on its input tells it how to end."""
    tenure.init(address, object_store_memory=GIB // 4)
    refs = make_results(count, 1024)
    sample = range(0, count, 9973)  # Reading them all would copy them here.
    assert tenure.get([refs[number] for number in sample]) == [encode(number, 1024) for number in sample]
    print("ready", flush=True)
    if input() == "by parts":
        drop_by_parts(refs)
    tenure.shutdown()
    os._exit(0)


def start_hoarder(site: Site, count: int) -> subprocess.Popen:
    command = [sys.executable, __file__, "--hoard", site.cluster.address, str(count)]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert job.stdout.readline() == "ready\n", "the second job did not make its results"
    time.sleep(2)  # The nodes report their stores now and then.
    assert site.stored_bytes() >= count * 1024, "the second job's results are not in the store"
    return job


@tenure.remote
def put_in_worker(count: int) -> list[tenure.ObjectRef]:
    return [tenure.put(encode(number, MB)) for number in range(count)]


@CASES.add(f"another job's slowest call under {SLOWEST_CALL_S} s, none declared dead, its handles readable")
def job_end_stall(options: Options) -> Outcome:
    """A job that holds 8 million results on one node ends normally. Control: it first drops them by parts."""
    count = options.scaled(8_000_000, BATCH)
    site = Site(nodes=1, cpus=3, store_bytes=12 * GIB)
    # A worker owns these. Each is read once, since a second read would be served by this process's copy.
    handles = list(enumerate(tenure.get(put_in_worker.remote(50))))
    errors = []

    def read_next_handle() -> None:
        number, handle = handles.pop()
        try:
            assert tenure.get(handle, timeout=60) == encode(number, MB)
        except tenure.exceptions.TenureError as error:
            errors.append(type(error).__name__)

    job = start_hoarder(site, count)
    with Probe(echo.remote) as probe:
        print("by parts" if options.control else "at once", file=job.stdin, flush=True)
        while len(handles) > 1 and (job.poll() is None or site.stored_bytes() > 60 * MB):
            time.sleep(3)
            read_next_handle()
        assert len(handles) > 1, "the job's results were never freed"
        time.sleep(8)  # A verdict may follow.
        read_next_handle()
    assert job.wait() == 0
    dead = site.nodes_declared_dead()
    return probe.slowest_s < SLOWEST_CALL_S and not dead and not errors, (
        f"{count:,} results: slowest call {probe.slowest_s:.2f} s, {dead} nodes declared dead, "
        f"{len(errors)} of {50 - len(handles)} reads failed {' '.join(sorted(set(errors)))}".rstrip()
    )


@CASES.add(f"memory back within 30 s, another job's slowest call under {SLOWEST_CALL_S} s")
def paused_driver_reclaim(options: Options) -> Outcome:
    """A driver that holds 8 million results on one node is frozen. Control: it holds a hundredth of them."""
    count = options.scaled(80_000 if options.control else 8_000_000, BATCH)
    site = Site(nodes=1, cpus=3, store_bytes=12 * GIB)
    job = start_hoarder(site, count)
    with Probe(echo.remote) as probe:
        job.send_signal(signal.SIGSTOP)
        start = time.monotonic()
        while (is_held := site.stored_bytes() > MB) and time.monotonic() - start < 120:
            time.sleep(0.5)
        seconds = time.monotonic() - start
        time.sleep(5)
    return seconds <= 30 and probe.slowest_s < SLOWEST_CALL_S, (
        f"{count:,} results: memory {'still held' if is_held else 'back'} after {seconds:.0f} s, "
        f"slowest call {probe.slowest_s:.2f} s"
    )


@CASES.add(f"no other call waits over {SLOWEST_CALL_S} s")
def many_results(options: Options) -> Outcome:
    """A driver gets 20 million tiny results at once, and drops them at once. Control: it does both by parts.

    The other calls are those of another thread of the same driver.
    """
    count = options.scaled(20_000_000, BATCH)
    Site(nodes=6, cpus=1, store_bytes=GIB)
    refs = make_results(count, 8)
    part = BATCH if options.control else count
    with Probe(echo.remote) as getting:
        parts = [tenure.get(refs if part == count else refs[at : at + part]) for at in range(0, count, part)]
        time.sleep(1)
    values = (value for values in parts for value in values)
    assert all(value == encode(number) for number, value in zip(range(count), values, strict=True))
    del parts, values
    with Probe(echo.remote) as dropping:
        if options.control:
            drop_by_parts(refs)
        refs.clear()
        time.sleep(5)
    return max(getting.slowest_s, dropping.slowest_s) <= SLOWEST_CALL_S, (
        f"{count:,} results: slowest call {getting.slowest_s:.2f} s during the get, "
        f"{dropping.slowest_s:.2f} s during the drop"
    )


@CASES.add("a result takes at most 150 bytes of its owner's memory")
def bytes_per_result(options: Options) -> Outcome:
    """A driver holds 100 million tiny results, reads them by parts, and drops them at once."""
    count = options.scaled(100_000_000, BATCH)
    Site(nodes=3, cpus=1, store_bytes=GIB)
    before = psutil.Process().memory_info().rss
    refs = make_results(count, 8)
    each = (psutil.Process().memory_info().rss - before) / count
    with Probe(echo.remote) as getting:
        for at in range(0, count, BATCH):
            assert tenure.get(refs[at : at + BATCH]) == list(map(encode, range(at, at + BATCH)))
    with Probe(echo.remote) as dropping:
        refs.clear()
        time.sleep(10)
    return each <= 150, (
        f"{count:,} results: {each:.0f} bytes each, slowest call {getting.slowest_s:.2f} s during the reads, "
        f"{dropping.slowest_s:.2f} s during the drop"
    )


@CASES.add("the driver is held to the rate of its tasks, and grows by under 1 GB")
def eager_driver(options: Options) -> Outcome:
    """A driver submits up to 3 million tasks of 1 ms to one CPU, until it is slowed to their rate."""
    Site(nodes=1, cpus=1, store_bytes=GIB)
    before, nap = psutil.Process().memory_info().rss, tenure.remote(time.sleep)
    count, is_slowed = 0, False
    while count < options.scaled(3_000_000) and not is_slowed:
        start = time.monotonic()
        for _ in range(BATCH):
            nap.remote(0.001)
        count, is_slowed = count + BATCH, time.monotonic() - start > 0.0008 * BATCH
    growth = psutil.Process().memory_info().rss - before
    return is_slowed and growth < 1000 * MB, f"after {count:,} tasks it had grown by {growth / MB:.0f} MB"


@tenure.remote
def count_arguments(*values: bytes) -> int:
    return len(values)


@tenure.remote
def read_all(refs: list[tenure.ObjectRef]) -> int:
    return len(tenure.get(refs))


@CASES.add("no node declared dead")
def many_handles(options: Options) -> Outcome:
    """One task has a million inputs, and then one reads a list of as many handles. Control: a hundredth."""
    count = options.scaled(10_000 if options.control else 1_000_000, BATCH)
    site = Site(nodes=1, cpus=3, store_bytes=GIB)
    refs = make_results(count, 8)
    with Probe(echo.remote) as as_inputs:
        inputs = refs[:1_000_000]
        assert tenure.get(count_arguments.remote(*inputs)) == len(inputs)
        time.sleep(2)
    with Probe(echo.remote) as in_list:
        assert tenure.get(read_all.remote(refs)) == count
        time.sleep(8)  # A verdict may follow.
    dead = site.nodes_declared_dead()
    return not dead, (
        f"slowest other call {as_inputs.slowest_s:.2f} s with {len(inputs):,} inputs, "
        f"{in_list.slowest_s:.2f} s with a list of {count:,}, {dead} nodes declared dead"
    )


if __name__ == "__main__":
    if sys.argv[1:2] == ["--hoard"]:
        hoard(sys.argv[2], int(sys.argv[3]))
    sys.exit(CASES.run(__doc__))
