"""What a worker counts as an effect of the running call."""

import tenure
from support.tasks import get


def test_the_stores_spill_file_is_none_of_the_files_that_a_task_has_open(cluster, tmp_path):
    @tenure.remote
    def count_written_files():
        from tenure._state import call_record

        before = len(call_record._written_files())
        with open(tmp_path / "rows", "w"):
            return before, len(call_record._written_files())

    cluster.start()
    assert get(count_written_files.remote()) == (0, 1)
