"""A rewritten data file is noticed even where the kernel refuses to watch its folder."""

import pytest

# The kernel's limit on watches is shared by all of a user's processes, so reaching it would disturb other tests.
# That on events is each watcher's own.
TROUBLES = {
    "refused": ("tenure._code.rewrites.Watcher.add = lambda *_: False", 0),
    "overflow": ("", "int(open('/proc/sys/fs/inotify/max_queued_events').read())"),
}


@pytest.mark.parametrize("trouble", TROUBLES)
def test_a_task_does_not_read_old_data_if_the_driver_cannot_watch_its_folder(site, trouble):
    start, event_count = TROUBLES[trouble]
    for log in "ab":
        site.write(f"home/job/model/{log}.txt", "")
    site.write("home/job/model/factor.txt", "2")
    site.write(
        "home/job/model/__init__.py",
        """
        import pathlib
        FILE = pathlib.Path(__file__).with_name("factor.txt")
        def factor(): return int(FILE.read_text())
        """,
    )
    site.add_nodes()
    driver = site.start(f"""
        {start}
        import model
        factor = tenure.remote(model.factor)
        tenure.get([factor.remote() for _ in range(5)])
        logs = [model.FILE.with_name(f"{{it}}.txt").open("ab", 0) for it in "ab"]
        for number in range({event_count}):
            logs[number % 2].write(b".")
        model.FILE.write_text("50")
        report(outcome(lambda: tenure.get(factor.remote())))
    """)
    assert driver.read() in (50, "error")
