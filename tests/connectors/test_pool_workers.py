"""Where an Executor's workers differed from those of `ProcessPoolExecutor`."""

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


def test_shutdown_waits_for_the_threads_that_calls_have_left(site):
    """The worker waits for them before it exits, and `shutdown` waits for the worker."""
    site.add_nodes()
    driver = site.start("""
        import pathlib, threading
        output = pathlib.Path(sys.argv[1], "losses")
        def save(): threading.Timer(2, output.touch).start()
        with tenure.Executor() as pool:
            pool.submit(save)
        report(output.exists())
        """)
    assert driver.read() is True


def test_executor_with_one_worker_does_not_repeat_its_draws_after_a_crash(site):
    """The worker's successor runs the initializer again, which sets the same seed."""
    site.add_nodes()
    driver = site.start("""
        import random, signal
        def draw_across_a_crash():
            with tenure.Executor(1, random.seed, [7]) as pool:
                first = pool.submit(lambda: random.random()).result()
                os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
                return first != pool.submit(lambda: random.random()).result()
        report(outcome(draw_across_a_crash))
        """)
    assert driver.read() in (True, "error")
