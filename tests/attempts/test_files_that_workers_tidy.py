"""What a worker does for open files and drafts costs a sound program none of its bytes."""

import pytest

# Buffers


@pytest.mark.parametrize("when", ["late", "control_first"])
def test_an_import_in_a_task_keeps_what_the_task_has_written(script, tmp_path, when):
    log = tmp_path / "audit.log"
    (tmp_path / "pricer.py").write_text(
        f"import logging\nlogging.getLogger('pricer').addHandler(logging.FileHandler({str(log)!r}))\n"
    )
    script(f"""
        import tenure, pricer
        def price(trade):
            if {when != "late"}:
                import pricer
            with open({str(log)!r}, "a") as file:
                print("began", trade, file=file)
                import pricer
                print("ended", trade, file=file)
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(price).remote(1))
        """).succeed()
    assert log.read_text() == "began 1\nended 1\n"


@pytest.mark.parametrize("mode", ["a+", "r+"], ids=["appending", "control"])
def test_a_lock_that_an_import_takes_is_held_in_a_task(script, tmp_path, mode):
    (book := tmp_path / "book").write_text("rows")
    (tmp_path / "reader.py").write_text(
        f"import fcntl\n_book = open({str(book)!r}, {mode!r})\nfcntl.lockf(_book, fcntl.LOCK_SH)\n"
        "def has_lock():\n    with open(f'/proc/self/fdinfo/{_book.fileno()}') as file:\n"
        "        return 'POSIX' in file.read()\n"
    )
    script("""
        import tenure, reader
        assert reader.has_lock()
        tenure.init(num_cpus=1)
        assert tenure.get(tenure.remote(reader.has_lock).remote()), "the worker has no lock"
        """).succeed()


@pytest.mark.parametrize("threads", [16, 1], ids=["threads", "control"])
def test_a_file_that_a_call_drops_is_closed_at_once(script, tmp_path, threads):
    script(f"""
        import json, pathlib, time, tenure
        def save(path, value):
            file = open(path, "w")
            time.sleep(0.002)
            json.dump(value, file)
        @tenure.remote(max_concurrency={threads})
        class Books:
            def save_and_load(self, number):
                save(path := pathlib.Path({str(tmp_path)!r}, f"{{number}}.json"), number)
                return path.read_text()
        tenure.init(num_cpus=1)
        books = Books.remote()
        for _ in range({3 * threads}):
            texts = tenure.get([books.save_and_load.remote(it) for it in range(200)])
            assert all(texts), f"{{texts.count('')}} files were empty"
        """).succeed()


@pytest.mark.parametrize("threads", [4, 1], ids=["threads", "control"])
def test_a_line_that_is_flushed_whole_is_appended_whole(script, tmp_path, threads):
    log = tmp_path / "audit.log"
    script(f"""
        import threading, time, tenure
        @tenure.remote(max_concurrency={threads})
        class Audit:
            def __init__(self):
                self.file, self.lock = open({str(log)!r}, "a"), threading.Lock()
            def note(self, trade):
                with self.lock:
                    self.file.write(f"{{trade}} ")
                    time.sleep(0.002)
                    self.file.write("priced\\n")
                    self.file.flush()
                time.sleep(0.001)
        tenure.init(num_cpus=2)
        audits = [Audit.remote(), Audit.remote()]
        tenure.get([audits[it].note.remote(it) for it in range(2)])
        tenure.get([audits[it % 2].note.remote(it) for it in range(2, 600)])
        """).succeed()
    assert len({f"{it} priced" for it in range(600)} - {*log.read_text().splitlines()}) == 0


@pytest.mark.parametrize("threads", [4, 1], ids=["threads", "control"])
def test_calls_that_close_their_files_cause_few_searches_of_the_heap(script, tmp_path, threads):
    script(f"""
        import pathlib, sys, time, tenure
        @tenure.remote(max_concurrency={threads})
        class Books:
            def __init__(self):
                self.searches = []
                sys.addaudithook(lambda event, _: event == "gc.get_objects" and self.searches.append(1))
            def save(self, number):
                with open(pathlib.Path({str(tmp_path)!r}, f"{{number}}.txt"), "w") as file:
                    time.sleep(0.005 * (1 + number % 4))
                    file.write("rows")
                return len(self.searches)
        tenure.init(num_cpus=1)
        books = Books.remote()
        searches = max(tenure.get([books.save.remote(it) for it in range(200)]))
        assert searches < 20, searches
        """).succeed()


@pytest.mark.parametrize("threads", [2, 1], ids=["threads", "control"])
def test_what_calls_that_end_together_have_written_is_there(script, tmp_path, threads):
    script(f"""
        import pathlib, threading, tenure
        LOG = pathlib.Path({str(tmp_path)!r}, "audit.log")
        @tenure.remote(max_concurrency={threads})
        class Audit:
            def __init__(self):
                self.file, self.barrier = open(LOG, "ab"), threading.Barrier({threads})
            def note(self):
                self.file.write(b"x")
                value = bytes(4 << 20)
                self.barrier.wait()
                return value
        tenure.init(num_cpus=1)
        audit = Audit.remote()
        for turn in range(1, 21):
            tenure.get([audit.note.remote() for _ in range({threads})])
            assert len(LOG.read_bytes()) == turn * {threads}, "rows are missing"
        """).succeed()


# Files beside a draft


@pytest.mark.parametrize("name", ["data.csv", "prices.csv"], ids=["part_of_its_name", "control"])
def test_a_file_with_a_name_of_its_own_beside_a_draft_is_kept(script, tmp_path, name):
    script(f"""
        import tenure
        def write():
            with tenure.output({str(tmp_path / name)!r}) as draft:
                draft.write_text("rows")
                draft.with_name("metadata.json").write_text("columns")
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(write).remote())
        """).succeed()
    assert (tmp_path / "metadata.json").exists()


@pytest.mark.parametrize("beside", ["draft", "path"], ids=["draft", "control"])
def test_adding_to_an_index_beside_a_draft_keeps_its_rows(script, tmp_path, beside):
    (index := tmp_path / "index.txt").write_text("yesterday\n")
    program = script(f"""
        import pathlib, tenure
        def write(path):
            with tenure.output(path) as draft:
                draft.write_text("rows")
                with open({beside}.with_name("index.txt"), "a") as index:
                    print("today", file=index)
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(write).remote(pathlib.Path({str(tmp_path)!r}, "prices.csv")))
        """)
    is_refused = program.exit_code() != 0 and beside == "draft" and "index.txt" in program.stderr
    assert index.read_text() == ("yesterday\n" if is_refused else "yesterday\ntoday\n")


@pytest.mark.parametrize("beside", ["draft", "path"], ids=["draft", "control"])
def test_an_output_with_a_second_file_can_be_written_again(script, tmp_path, beside):
    script(f"""
        import pathlib, tenure
        def write(path, night):
            with tenure.output(path) as draft:
                draft.write_text(night)
                {beside}.with_name("metadata.json").write_text("columns")
        tenure.init(num_cpus=1)
        for night in ["first", "second"]:
            tenure.get(tenure.remote(write).remote(pathlib.Path({str(tmp_path)!r}, "prices.csv"), night))
        """).succeed()
    assert (tmp_path / "prices.csv").read_text() == "second"
