"""A result that holds a lambda is rebuilt with each release of cloudpickle that we accept."""


# Releases of cloudpickle that tenure accepts


def rebuilt_length(site, default):
    site.write(
        "home/job/books.py",
        f"""
        import collections

        def totals():
            return collections.defaultdict({default}, enumerate(map(float, range(50_000))))
        """,
    )
    [first] = site.add_nodes()
    driver = site.start("""
        import books
        totals = tenure.remote(keep=False)(books.totals).remote()
        report(run(len, totals))
        pause()
        report(outcome(lambda: len(tenure.get(totals, timeout=30))))
    """)
    assert driver.read() == 50_000
    site.add_nodes()
    first.kill()
    driver.go_on()
    return driver.read()


def test_with_cloudpickle_before_3_1_3_a_result_with_a_lambda_is_rebuilt(site):
    assert rebuilt_length(site, "lambda: 0.0") == 50_000


def test_control_a_result_with_no_lambda_is_rebuilt(site):
    assert rebuilt_length(site, "float") == 50_000
