"""A worker that has been replaced writes nothing that one process would not."""

import textwrap

import pytest


@pytest.mark.parametrize("has_daemon", [False, True], ids=["control", "heartbeat"])
def test_an_endless_daemon_does_not_keep_a_retired_worker(script, tmp_path, has_daemon):
    module = f"""
        import os, pathlib, threading, time
        FOLDER, MEMO = pathlib.Path({str(tmp_path)!r}), {{}}
        def beat():
            while not (FOLDER / "stop").exists():
                (FOLDER / "status").write_text(str(MEMO))
                time.sleep(0.2)
        def price(row):
            if {has_daemon} and not MEMO:
                threading.Thread(target=beat, daemon=True).start()
            MEMO[row] = 1
            return os.getpid()
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    printed = script("""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        first, _ = [tenure.get(tenure.remote(model.price).remote(it)) for it in range(2)]
        deadline = time.monotonic() + 20
        while os.path.exists(f"/proc/{first}") and time.monotonic() < deadline:
            time.sleep(0.02)
        print(os.path.exists(f"/proc/{first}"))
        (model.FOLDER / "stop").touch()
        """).succeed(120)
    assert printed.split() == ["False"]


@pytest.mark.parametrize("step", [0, 1], ids=["control", "counting"])
def test_a_finalizer_writes_its_last_line_once(script, tmp_path, step):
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
        def add(row): REPORT.add(row)
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    script("""
        import tenure, model
        tenure.init(num_cpus=1)
        for row in range(2):
            tenure.get(tenure.remote(model.add).remote(row))
        """).succeed(120)
    assert (tmp_path / "report").read_text().split() == ["0", "1", "END"]


OPEN_CASES = {
    "test_an_endless_daemon_does_not_keep_a_retired_worker[heartbeat]": "shocks-9",
    "test_a_finalizer_writes_its_last_line_once[counting]": "shocks-5",
}
