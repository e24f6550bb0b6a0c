"""The calls of joblib share workers, though its import sets a variable of the environment."""

import pytest


@pytest.mark.parametrize("is_declared", [False, True])
def test_plain_calls_of_joblib_do_not_each_start_a_worker(script, is_declared):
    source = f"""
        import os

        os.environ.pop("KMP_INIT_AT_FORK", None)

        import tenure, joblib

        if {is_declared}:
            tenure.local("os.environ.KMP_INIT_AT_FORK")
        tenure.init(num_cpus=1)
        print(len(set(joblib.Parallel(2, "tenure", batch_size=1)([(os.getpid, (), {{}})] * 8))))
    """
    assert int(script(source).succeed()) < 5
