"""A worker that ends finishes the files that one process would."""

import textwrap

import pytest


@pytest.mark.parametrize("count", [1, 300], ids=["control", "long"])
def test_a_retired_workers_daemon_writes_all_of_a_list(script, tmp_path, count):
    module = f"""
        import os, threading, time
        def save(rows):
            for row in rows:
                open(f"{tmp_path}/row-{{row}}", "w").write("row")
                time.sleep(0.1)
        def price(count):
            global IS_STARTED
            IS_STARTED = True
            threading.Thread(target=save, args=[range(count)], daemon=True).start()
            return os.getpid()
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    script(f"""
        import os, time, tenure, model
        tenure.init(num_cpus=1)
        first, _ = [tenure.get(tenure.remote(model.price).remote(it)) for it in ({count}, 0)]
        while os.path.exists(f"/proc/{{first}}"):
            time.sleep(0.02)
        """).succeed(120)
    assert len(list(tmp_path.glob("row-*"))) == count


FINALIZERS = {
    "control": "self.count; self.file.write('END'); self.file.close()",
    "last line": "self.file.write('END'); self.file.close()",
    "copy": "open(self.path + '.copy', 'w').write(open(self.path).read() + 'END')",
}


@pytest.mark.parametrize("case", FINALIZERS)
def test_a_finalizer_finishes_the_file_of_its_own_process(script, tmp_path, case):
    module = f"""
        import os
        class Report:
            def __init__(self):
                self.path = f"{tmp_path}/report-{{os.getpid()}}"
                self.file, self.count = open(self.path, "a"), 0
            def __del__(self, open=open): {FINALIZERS[case]}
        REPORT = Report()
        def add():
            print("row", file=REPORT.file, flush=True)
            REPORT.count += 1
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(module))
    script("""
        import tenure, model
        tenure.init(num_cpus=1)
        tenure.local("model.REPORT")
        tenure.get(tenure.remote(model.add).remote())
        """).succeed(120)
    assert "row\nEND" in [it.read_text() for it in tmp_path.glob("report-*")]
