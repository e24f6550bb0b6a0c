"""What a preloaded module has read, where Python does not see it."""

import pytest


@pytest.mark.parametrize("flags", ["--preload=book", ""], ids=["preloaded", "control"])
def test_a_preloaded_module_has_a_file_that_native_code_reads_as_it_is_now(site, flags):
    rates = site.write("rates.txt", "3")
    site.write(
        "deployed/book.py",
        f"""
        import ctypes, os

        with open(ctypes.CDLL(None).open({bytes(rates)!r}, os.O_RDONLY)) as file:
            RATE = int(file.read())
        """,
    )
    prefix = ["env", f"PYTHONPATH={site.root}/deployed", "sh", "-c", f'exec "$@" {flags}', "sh"]
    site.cluster.add_node(prefix=prefix)
    job = "tenure.init(); report(run(lambda: __import__('book').RATE))"
    first = site.start(job)
    assert first.read() == 3
    first.finish()
    rates.write_text("5")
    rate = site.start(job).read()
    assert rate == 5
