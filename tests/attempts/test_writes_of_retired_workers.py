"""A worker that has been replaced writes nothing that one process would not."""

import textwrap

import pytest


def write_model_with_heartbeat(folder):
    module = f"""
        import os, pathlib, threading, time
        FOLDER, MEMO = pathlib.Path({str(folder)!r}), {{}}
        def beat():
            while not (FOLDER / "stop").exists():
                (FOLDER / "status").write_text(str(MEMO))
                time.sleep(0.2)
        def price(row):
            if not MEMO:
                threading.Thread(target=beat, daemon=True).start()
            MEMO[row] = 1
            return os.getpid()
        """
    (folder / "model.py").write_text(textwrap.dedent(module))


def test_a_daemon_keeps_a_retired_worker_only_while_it_is_busy(script, tmp_path):
    write_model_with_heartbeat(tmp_path)
    printed = script("""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        first, _ = [tenure.get(tenure.remote(model.price).remote(it)) for it in range(2)]
        for _ in range(2):
            deadline = time.monotonic() + 20
            while os.path.exists(f"/proc/{first}") and time.monotonic() < deadline:
                time.sleep(0.02)
            print(os.path.exists(f"/proc/{first}"))
            (model.FOLDER / "stop").touch()
        """).succeed(120)
    assert printed.split() == ["True", "False"]


def test_heartbeats_do_not_keep_a_worker_for_each_task(script, tmp_path):
    write_model_with_heartbeat(tmp_path)
    script("""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        workers = {tenure.get(tenure.remote(model.price).remote(it)) for it in range(160)}
        while sum(os.path.exists(f"/proc/{it}") for it in workers) > 128 + 1:
            time.sleep(0.1)
        """).succeed(120)


@pytest.mark.parametrize("step", [0, 1], ids=["control", "counting"])
def test_a_finalizer_writes_its_last_line_in_each_process(script, tmp_path, step):
    module = f"""
        class Report:
            def __init__(self):
                self.file, self.count = open({str(tmp_path / "report")!r}, "a"), 0
            def add(self, row):
                self.file.write(f"{{row}} ")
                self.count += {step}
            def __del__(self):
                self.file.write("END ")
                self.file.close()
        REPORT = Report()
        def add(row): return REPORT.add(row) or __import__("os").getpid()
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    workers = script("""
        import tenure, model
        tenure.init(num_cpus=1)
        for row in range(2):
            print(tenure.get(tenure.remote(model.add).remote(row)))
        """).succeed(120)
    words = (tmp_path / "report").read_text().split()
    assert sorted(words) == ["0", "1", *["END"] * (1 + len({*workers.split()}))] and words[-1] == "END"


FINALIZERS = {
    "attribute": "write(self.rows)",
    "method": "self.save()",
    "property": "write(self.all)",
    "passed_on": "write(rows_of(self))",
    "inner_function": "write((lambda: self.rows)())",
    "inherited": "super().__del__()",
}


@pytest.mark.by_version
@pytest.mark.parametrize("route", FINALIZERS)
def test_a_finalizer_saves_its_rows_by_any_route(script, tmp_path, route):
    module = f"""
        def write(rows, open=open):
            with open({str(tmp_path / "report")!r}, "a") as file:
                print(*rows, file=file)
        def rows_of(report): return report.rows
        class Base:
            all = property(rows_of)
            def save(self): write(self.rows)
            def __del__(self): self.save()
        class Report(Base):
            def __init__(self): self.rows = []
            def __del__(self): {FINALIZERS[route]}
        REPORT = Report()
        def add(row): REPORT.rows.append(row)
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    script("""
        import tenure, model
        tenure.init(num_cpus=1)
        for row in range(2):
            tenure.get(tenure.remote(model.add).remote(row))
        """).succeed(120)
    assert sorted((tmp_path / "report").read_text().split()) == ["0", "1"]


def test_a_retired_workers_daemon_empties_a_long_queue(script, tmp_path):
    module = f"""
        import os, queue, threading, time
        ROWS = queue.Queue()
        def save():
            for row in iter(ROWS.get, None):
                time.sleep(0.2)
                open(f"{tmp_path}/row-{{row}}", "w").close()
        def price(count):
            threading.Thread(target=save, daemon=True).start()
            for row in range(count):
                ROWS.put(row)
            global IS_STARTED
            IS_STARTED = True
            return os.getpid()
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    script("""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        first, _ = [tenure.get(tenure.remote(model.price).remote(it)) for it in (40, 0)]
        while os.path.exists(f"/proc/{first}"):
            time.sleep(0.02)
        """).succeed(120)
    assert len(list(tmp_path.glob("row-*"))) == 40


def test_a_retired_workers_daemon_writes_no_old_value(script, tmp_path):
    module = f"""
        import os, pathlib, queue, threading, time
        FOLDER, LATEST, STEPS = pathlib.Path({str(tmp_path)!r}), {{}}, queue.Queue()
        def report():
            for _ in iter(STEPS.get, None):
                if (FOLDER / "asked").exists():
                    (FOLDER / "draft").write_text(LATEST["row"])
                    return (FOLDER / "draft").rename(FOLDER / "status")
                time.sleep(0.05)
        def price(row):
            LATEST["row"] = row
            if row == "old":
                list(map(STEPS.put, range(2000)))
                threading.Thread(target=report, daemon=True).start()
            return os.getpid()
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    printed = script("""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        first, _ = [tenure.get(tenure.remote(model.price).remote(it)) for it in ("old", "new")]
        (model.FOLDER / "asked").touch()
        while os.path.exists(f"/proc/{first}") and not (model.FOLDER / "status").exists():
            time.sleep(0.02)
        print(*(it.read_text() for it in model.FOLDER.glob("status")))
        """).succeed(120)
    assert "old" not in printed


OPEN_CASES = {"test_a_retired_workers_daemon_writes_no_old_value": "shocks-9"}
