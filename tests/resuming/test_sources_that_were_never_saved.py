"""A name follows a call that is made again since its own result was not ready."""

import pytest

from support.scenes.nights import REFUSED, answer, kill_once_saved

OPEN_CASES = {
    "test_no_run_mixes_two_downloads_of_a_call_whose_result_was_not_ready[not_ready]": "nightshift-10",
}


@pytest.mark.parametrize("is_ready", [False, True], ids=["not_ready", "control"])
def test_no_run_mixes_two_downloads_of_a_call_whose_result_was_not_ready(night, tmp_path, is_ready):
    night.write(f"""
        QUOTES = pathlib.Path("{tmp_path}/quotes.csv")
        @tenure.remote
        def price(path, is_slow=False):
            quotes = path.read_text()
            if is_slow:
                trace.stop_at("gate")
            return quotes
        def whole_book():
            QUOTES.write_text(pathlib.Path("{tmp_path}/feed").read_text())
            return price.remote(QUOTES, {not is_ready})
        init()
        book = tenure.checkpoint("book", whole_book)
        rates = tenure.checkpoint("rates", price.remote, QUOTES)
        tenure.get(rates)
        trace.stop_at("gate")
        credit = tenure.checkpoint("credit", price.remote, QUOTES)
        print(len(set(tenure.get([book, rates, credit]))), "download")
        """)
    (tmp_path / "feed").write_text("22:00")
    kill_once_saved(night, 1 + is_ready)
    (tmp_path / "feed").write_text("23:00")
    assert answer(night) in ("1 download", REFUSED)
