"""What a preloaded module has read, where Python does not see it."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


@pytest.mark.parametrize("flags", ["--preload=book", ""], ids=["preloaded", "control"])
def test_a_preloaded_module_has_a_file_that_native_code_reads_as_it_is_now(site, flags):
    """The variable is private, since a public one would be compared with the driver's."""
    rates = site.write("rates.txt", "3")
    for side in ("node", "driver"):
        site.write(
            f"{side}/site-packages/book.py",
            f"""
            import ctypes, os

            _IMPORTED_BY = os.getpid()
            with open(ctypes.CDLL(None).open({bytes(rates)!r}, os.O_RDONLY)) as file:
                _RATE = int(file.read())
            """,
        )
    prefix = ["env", f"PYTHONPATH={site.root}/node/site-packages", "sh", "-c", f'exec "$@" {flags}', "sh"]
    site.cluster.add_node(prefix=prefix)
    job = "import book; report(run(lambda: [book._RATE, book._IMPORTED_BY != os.getpid()]))"
    first = site.start(job)
    assert first.read() == [3, bool(flags)]
    first.finish()
    rates.write_text("5")
    rate, _ = site.start(job).read()
    assert rate == 5
