"""Work that is handed to a server, an older thread or an exit handler is done as it would be in one process."""

import os
import subprocess

import pytest

import tenure
from support.scenes.late_faults import comes_true
from support.tasks import get
from tenure.exceptions import TenureError

OPEN_CASES = {
    "test_a_server_does_no_work_for_an_attempt_that_has_been_lost": "system-1",
    "test_a_child_from_an_older_pool_ends_with_its_parent[own_queue]": "attempts-13",
    "test_a_handler_that_saves_rows_writes_its_last_line_once": "desk-31",
}


def test_a_server_does_no_work_for_an_attempt_that_has_been_lost(local, trace, tmp_path):
    def start():
        script = "until [ -e order -a -e lost ]; do sleep 0.05; done; touch written"
        subprocess.Popen(["timeout", "100", "sh", "-c", script], cwd=tmp_path, start_new_session=True)

    def order():
        (tmp_path / "order").touch()
        os._exit(1)

    get(tenure.remote(start).remote())
    with pytest.raises(TenureError):
        get(tenure.remote(max_retries=0)(order).remote())
    (tmp_path / "lost").touch()
    assert not comes_true((tmp_path / "written").exists, 30)


OWN_POOL = """
class Pool:
    def __init__(self):
        calls = queue.SimpleQueue()
        self.apply = calls.put
        threading.Thread(target=lambda: [it() for it in iter(calls.get, None)], daemon=True).start()
"""
POOLS = {"standard": "multiprocessing.pool.ThreadPool(1)", "own_queue": "Pool()"}


@pytest.mark.by_version
@pytest.mark.parametrize("kind", POOLS)
def test_a_child_from_an_older_pool_ends_with_its_parent(script, tmp_path, kind):
    (tmp_path / "helpers.py").write_text(
        "import functools, multiprocessing.pool, queue, threading\n__tenure_local__ = ['pool']\n"
        f"{OWN_POOL}pool = functools.cache(lambda: {POOLS[kind]})"
    )
    script(f"""
        import os, pathlib, time, tenure, helpers
        NOTE = pathlib.Path({str(tmp_path / "child")!r})
        def child():
            NOTE.symlink_to(f"/proc/{{os.getpid()}}")
            time.sleep(100)
        def parent(has_child):
            pool = helpers.pool()
            if has_child and not NOTE.is_symlink():
                pool.apply(tenure.remote(num_cpus=0)(child).remote)
                while not NOTE.is_symlink():
                    time.sleep(0.02)
                time.sleep(100)
            return NOTE.exists()
        tenure.init(num_cpus=1)
        task = tenure.remote(timeout=8)(parent)
        tenure.get(task.remote(False))
        assert not tenure.get(task.remote(True))
        """).succeed()


@pytest.mark.by_version
def test_tasks_can_share_a_thread_pool_of_multiprocessing(script, tmp_path):
    (tmp_path / "helpers.py").write_text(
        "import functools, multiprocessing.pool\n__tenure_local__ = ['pool']\n"
        f"pool = functools.cache(lambda: {POOLS['standard']})"
    )
    script("""
        import os, tenure, helpers
        def use():
            pool = helpers.pool()
            assert pool.apply(func=dict, kwds={"func": 1}) == {"func": 1}
            assert pool.map(abs, [-1]) == pool.starmap(pow, [(1, 2)]) == pool.map_async(abs, [1]).get() == [1]
            assert [*pool.imap(abs, [-1], 2)] == [*pool.imap_unordered(func=abs, iterable=[-1])] == [1]
            return os.getpid()
        tenure.init(num_cpus=1)
        assert len({tenure.get(tenure.remote(use).remote()) for _ in range(3)}) == 1
        """).succeed()


def test_a_handler_that_saves_rows_writes_its_last_line_once(script, tmp_path):
    (tmp_path / "desk.py").write_text(
        "import atexit\nROWS = []\ndef note(row): ROWS.append(row)\n"
        f"atexit.register(lambda: print(*ROWS, 'END', file=open({str(tmp_path / 'log')!r}, 'a')))"
    )
    script(
        "import tenure, desk\ntenure.init(num_cpus=1)\ntenure.get(tenure.remote(desk.note).remote('a'))"
    ).succeed()
    assert sorted((tmp_path / "log").read_text().split()) == ["END", "a"]


@pytest.mark.parametrize("lister", ["python", "command"])
def test_any_listing_of_a_drafts_folder_has_the_files_beside_its_output(tmp_path, lister):
    (tmp_path / "part").touch()
    with tenure.output(tmp_path / "all") as draft:
        names = (
            os.listdir(draft.parent) if lister == "python" else [subprocess.getoutput(f"ls {draft.parent}")]
        )
        draft.write_text(" ".join(names))
    assert "part" in (tmp_path / "all").read_text().split()
