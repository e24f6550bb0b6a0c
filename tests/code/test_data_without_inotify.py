"""A rewritten data file is noticed even where the kernel refuses to watch its folder."""


def test_a_task_does_not_read_old_data_if_the_driver_cannot_watch_its_folder(site):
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
    # The kernel's limit is shared by all of a user's processes, so reaching it would disturb other tests.
    driver = site.start("""
        tenure._code.rewrites.Watcher.add = lambda *_: False
        import model
        factor = tenure.remote(model.factor)
        tenure.get([factor.remote() for _ in range(5)])
        model.FILE.write_text("50")
        report(outcome(lambda: tenure.get(factor.remote())))
    """)
    assert driver.read() in (50, "error")
