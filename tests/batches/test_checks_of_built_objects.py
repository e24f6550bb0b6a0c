"""The check of a per-worker object after each task loses no rows, and does not read what cannot change."""

import pytest

from tenure._inspection import digests


def test_a_per_worker_writer_that_counts_its_rows_keeps_them(script, tmp_path):
    script(f"""
        import os, tenure

        class Writer:
            def __init__(self):
                self.file, self.count = open(f"{tmp_path}/pnl-{{os.getpid()}}", "w", 1), 0

        @tenure.remote
        def write(row, writer):
            print(row, file=writer.file)
            writer.count += 1

        tenure.init(num_cpus=1)
        writer = tenure.per_worker(Writer)
        for row in range(3):
            tenure.get(write.remote(row, writer))
        """).succeed()
    assert sorted(row for it in tmp_path.glob("pnl-*") for row in it.read_text().split()) == ["0", "1", "2"]


@pytest.mark.parametrize(("library", "make"), [("pyarrow", "table"), ("polars", "DataFrame")])
def test_a_table_is_not_read_again_after_a_task(monkeypatch, library, make):
    table = getattr(pytest.importorskip(library), make)({"pnl": [1.0, 2.0]})
    watched = digests.WatchedValue([table], digests.Scope(lambda _: False)._replace(is_for_calls=False))
    read, reads = digests.contents.Contents.of_node, []
    monkeypatch.setattr(
        digests.contents.Contents, "of_node", lambda *it, **at: reads.append(1) or read(*it, **at)
    )
    assert not watched.has_changed()
    assert not reads


OPEN_CASES = {
    "test_a_table_is_not_read_again_after_a_task[polars-DataFrame]": "quants-9",
    "test_a_table_is_not_read_again_after_a_task[pyarrow-table]": "quants-9",
}
