"""What a drain waits for in the workers of plain tasks."""

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


def test_a_drain_waits_for_a_workers_thread_but_not_for_a_daemon(site):
    """The thread writes only once its worker has begun to exit, which a killed worker never does."""
    node = site.cluster.add_node()
    driver = site.start(f"""
        import pathlib, threading

        def upload():
            threading.main_thread().join()
            pathlib.Path("{site.root}/row").write_text("written")

        def start_threads():
            threading.Thread(target=upload).start()
            threading.Thread(target=time.sleep, args=[600], daemon=True).start()

        report(run(lambda _: None, tenure.per_worker(start_threads)))  # A task would wait for its own.
        pause()
        """)
    assert driver.read() is None
    node.process.terminate()
    assert node.process.wait(45) == 0
    assert (site.root / "row").read_text() == "written"
    assert "--drain-timeout" not in node.log.read_text()
