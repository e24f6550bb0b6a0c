"""A task that fills a module's cache costs its job no rows, and its pool no second run of the initializer."""

import textwrap

import pytest

WRITERS = {
    "thread": "threading.Thread(target=save, args=[row], daemon=True).start()",
    "queue": "ROWS.put(row)",
}


@pytest.mark.by_version
@pytest.mark.parametrize("writer", WRITERS)
def test_a_daemon_thread_writes_a_finished_tasks_rows(script, tmp_path, writer):
    module = f"""
        import os, queue, threading, time
        __tenure_local__ = ["ROWS"]
        MEMO, ROWS = {{}}, queue.Queue()
        def save(row):
            time.sleep(2)
            open(f"{tmp_path}/row-{{row}}", "w").close()
        threading.Thread(target=lambda: [save(it) for it in iter(ROWS.get, None)], daemon=True).start()
        def price(row):
            MEMO[row] = 1
            {WRITERS[writer]}
            return os.getpid()
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    script("""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        first, _ = [tenure.get(tenure.remote(model.price).remote(it)) for it in range(2)]
        while os.path.exists(f"/proc/{first}"):
            time.sleep(0.02)
        """).succeed()
    assert (tmp_path / "row-0").exists()


def test_a_pool_whose_initializer_takes_a_slot_needs_one_for_each_worker(script, tmp_path):
    (tmp_path / "model.py").write_text(
        "MEMO = {}\ndef start(slots): slots.get_nowait()\ndef price(at): return MEMO.setdefault(at, at)"
    )
    script("""
        import multiprocessing.managers, tenure, model
        fork = multiprocessing.get_context("fork")
        with multiprocessing.managers.SyncManager(("127.0.0.1", 0), ctx=fork) as manager:
            tenure.init(num_cpus=1)
            slots = manager.Queue()
            slots.put(0), slots.put(1)
            with tenure.Executor(2, initializer=model.start, initargs=(slots,)) as pool:
                assert [pool.submit(model.price, it).result() for it in range(4)] == [0, 1, 2, 3]
        """).succeed()
