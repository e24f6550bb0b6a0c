"""Where `userfaultfd` is forbidden, a forked keeper shares the watched pages. It hides no change, and is in nobody's way."""

import pytest

pytestmark = pytest.mark.by_version

START = """
import ctypes, os, pathlib, platform, select, signal, struct, sys
import numpy as np
from tenure._native import Parts

libc = ctypes.CDLL(None, use_errno=True)
IS_X86 = platform.machine() == "x86_64"

def forbid(number):
    \"""As Docker's default filter does: the call fails with EPERM.\"""
    rules = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in rules))
    assert libc.prctl(38, 1, 0, 0, 0) == 0 == libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0)

def keepers():
    found = []
    for status in pathlib.Path("/proc").glob("[0-9]*/stat"):
        try:
            pid, name, state, parent, *_ = status.read_text().split()
        except OSError:
            continue
        found += [int(pid)] if name == "(tenure-keeper)" and parent == str(os.getpid()) and state != "Z" else []
    return found

def settle():
    while not keepers():
        assert not any(parts.have_changed() for _ in range(50))
    assert not parts.have_changed()

forbid(323 if IS_X86 else 282)  # userfaultfd
table, rows = np.ones(1 << 20), [[0] for _ in range(20_000)]
parts = Parts(tuple(rows))
parts.add_array(0, table)
"""


@pytest.fixture
def run(script, monkeypatch):
    monkeypatch.delenv("TENURE_WATCH_PAGES", raising=False)
    return lambda program: script(START + program).succeed()


def test_a_process_that_may_not_use_userfaultfd_still_watches_its_pages(run):
    run("""
settle()
assert parts.watches_pages()
table[500_000] = 2
assert parts.have_changed()
""")


@pytest.mark.parametrize("fork", ["os.fork()", "libc.syscall(56 if IS_X86 else 220, 17, 0, 0, 0, 0)"])
def test_a_fork_after_a_write_does_not_hide_it(run, fork):
    run(f"""
libc = ctypes.PyDLL(None)
for holder, at in (table, 500_000), (rows[7000], 0):
    settle()
    holder[at] += 1
    if (child := {fork}) == 0:
        libc.pause()
    try:
        assert parts.have_changed() and parts.have_changed()
    finally:
        os.kill(child, signal.SIGKILL)
    holder[at] -= 1
""")


def test_a_write_is_seen_once_the_pages_have_been_made_huge(run):
    run("""
settle()
first = keepers()
while keepers() == first:
    assert not any(parts.have_changed() for _ in range(2000))
for holder, at in (table, 500_000), (rows[7000], 0), (rows[7001], 0), (table, 501_000):
    holder[at] += 1
    assert parts.have_changed()
    holder[at] -= 1
    assert not parts.have_changed()
""")


@pytest.mark.parametrize("has_pagemap_scan", [True, False])
def test_a_page_that_is_discarded_and_then_read_is_seen_to_have_changed(run, has_pagemap_scan):
    run(f"""
if not {has_pagemap_scan}:
    forbid(16 if IS_X86 else 29)  # ioctl
settle()
assert libc.madvise(ctypes.c_void_p(table[500_000:].ctypes.data // 4096 * 4096), 4096, 4) == 0  # MADV_DONTNEED
assert table[500_000] == 0 and parts.have_changed()
""")


def test_a_killed_keeper_hides_no_write_and_is_replaced(run):
    run("""
settle()
[first] = keepers()
os.kill(first, signal.SIGKILL)
table[500_000] = 0
assert parts.have_changed()
table[500_000] = 1
while first in keepers():
    pass
settle()
""")


def test_the_keeper_has_none_of_the_programs_files_and_is_not_waited_for(run):
    run("""
reader, writer = os.pipe()
settle()
os.close(writer)
assert select.select([reader], [], [], 0)[0]
try:
    os.wait()
except ChildProcessError:
    pass
else:
    raise AssertionError("it has been waited for")
""")


def test_the_keeper_has_little_but_the_watched_memory_and_ends_with_the_watch(run):
    run("""
other = np.ones(20_000_000)
settle()
resident_pages = int(pathlib.Path(f"/proc/{keepers()[0]}/statm").read_text().split()[1])
assert resident_pages * 4096 < other.nbytes / 3
del parts
assert not keepers()
""")


@pytest.mark.parametrize("ending", ["os.kill(os.getpid(), signal.SIGKILL)", "os.execvp('cat', ['cat'])"])
def test_the_keeper_ends_with_its_program(run, ending):
    run(f"""
(reader, writer), (held, to_held) = os.pipe(), os.pipe()
if (child := os.fork()) == 0:
    os.dup2(held, 0)
    settle()
    os.write(writer, b"%d" % keepers()[0])
    os.read(held, 1)
    {ending}
keeper = libc.syscall(434, int(os.read(reader, 20)), 0)  # pidfd_open
os.write(to_held, b".")
select.select([keeper], [], [])
os.kill(child, signal.SIGKILL)
""")
