"""A name follows a call that is made again since its own result was not ready."""

import pytest

from support.scenes.nights import REFUSED, answer, computed, kill_once_saved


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


@pytest.mark.parametrize("launches", [["ab"], ["", "ab"]], ids=["at_once", "after_another_launch"])
def test_a_reader_follows_a_writer_whose_first_result_was_not_ready(night, launches):
    night.write("""
        QUOTES = pathlib.Path(RUN + ".csv")
        pause = tenure.remote(lambda seconds: time.sleep(seconds))
        def download():
            QUOTES.write_text(os.urandom(8).hex())
            return pause.remote(float(os.environ["PAUSE_S"]))
        init()
        book = tenure.checkpoint("book", download)
        desks = [tenure.checkpoint(it, lambda: tenure.put(QUOTES.read_text())) for it in env("DESKS")]
        print(len(set(tenure.get(desks))))
        tenure.get(book) if env("PAUSE_S") == "0" else None
    """)
    night.succeed(DESKS="a", PAUSE_S="600")
    assert [night.succeed(DESKS=it, PAUSE_S="0") for it in launches][-1] == "1"


def test_names_that_each_write_their_own_file_and_one_status_are_kept(night):
    night.write("""
        OUT, STATUS, called = pathlib.Path(RUN + "-out"), pathlib.Path(RUN + ".txt"), []
        OUT.mkdir(exist_ok=True)
        def stage(desk):
            called.append(desk)
            (OUT / desk).write_text(desk)
            STATUS.write_text(desk)
            return square.remote(2)
        def report():
            called.append("report")
            return tenure.put((OUT / "b").read_text())
        init()
        tenure.get([tenure.checkpoint(it, stage, it) for it in env("DESKS")])
        tenure.get(tenure.checkpoint("report", report))
        print(*called)
    """)
    assert [night.succeed(DESKS=it) for it in ("bc", "abc")] == ["b c report", "a b c report"]
    assert computed(night.address) == ["a"]
