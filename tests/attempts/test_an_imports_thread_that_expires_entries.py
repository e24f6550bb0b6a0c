"""An import's endless thread drops old entries of a cache as its worker ends."""

import pytest

QUOTES = """
import threading, time
STOP, EXPIRIES = threading.Event(), {}

def expire():
    while not STOP.is_set():
        time.sleep(0.2)
        for key, expiry in list(EXPIRIES.items()):
            if expiry < time.time():
                del EXPIRIES[key]

def fetch(lifetime_s):
    EXPIRIES.update({it: time.time() + lifetime_s + it for it in range(60)})

threading.Thread(target=expire).start()
"""


@pytest.mark.parametrize("lifetime_s", [3, 3600], ids=["trigger", "control"])
def test_a_cache_that_shrinks_is_no_backlog(script, tmp_path, lifetime_s):
    (tmp_path / "quotes.py").write_text(QUOTES)
    source = f"""
        import tenure, quotes
        tenure.local("quotes.STOP", "quotes.EXPIRIES")
        tenure.init(num_cpus=1)
        try:
            tenure.get(tenure.remote(quotes.fetch).remote({lifetime_s}))
            tenure.shutdown()
        finally:
            quotes.STOP.set()
        print("done")
    """
    assert script(source).succeed() == "done\n"
