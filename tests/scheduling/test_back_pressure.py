"""A driver with a million unfinished tasks waits for them, but never for ever."""


def test_a_driver_is_held_back_and_goes_on_if_its_tasks_wait_for_it(site):
    driver = site.start("""
        nowhere, longest = tenure.remote(resources={"licence": 1})(int), 0
        for _ in range(1_050):
            start = time.monotonic()
            for _ in range(1000):
                nowhere.remote()
            longest = max(longest, time.monotonic() - start)
        report(longest >= 1)
        os._exit(0)
        """)
    assert driver.read() is True, driver.output()
