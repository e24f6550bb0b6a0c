"""`Executor.map` groups quick calls, and each still behaves as if it had been submitted alone."""

import pytest

import tenure

pytestmark = pytest.mark.usefixtures("only_own_module_checked")


def test_quick_calls_share_tasks(cluster):
    cluster.start(1)
    with tenure.Executor() as pool:
        tasks = list(pool.map(lambda _: tenure.get_runtime_context().get_task_id(), range(5_000)))
    assert len(tasks) == 5_000
    assert len(set(tasks)) < 1_000


def test_each_call_has_its_own_copies(script):
    source = """
        import functools, itertools, numpy, tenure

        BUFFER, ARRAY = [], numpy.zeros(1)

        def fill(item):
            ARRAY[:] = item
            return ARRAY

        def add(own, item):
            own.append(item)
            BUFFER[:] = own
            return BUFFER

        def refilled():
            for it in range(3_000):
                BUFFER[:] = [it]
                yield BUFFER

        tenure.init(num_cpus=2)
        expected = [[it] for it in range(3_000)]
        with tenure.Executor() as pool:
            assert list(pool.map(add, itertools.repeat([]), range(3_000))) == expected
            assert list(pool.map(functools.partial(add, []), range(3_000))) == expected
            assert list(pool.map(list, refilled())) == expected
            assert [list(it) for it in pool.map(fill, range(3_000))] == expected
    """
    script(source).succeed()


def test_a_call_fails_alone_and_the_others_run_once(script, tmp_path):
    source = f"""
        import itertools, sys, threading, pytest, tenure

        def note(index):
            with open({str(tmp_path / "log")!r}, "a") as log:
                log.write(f"{{index}}\\n")
            return 1 / (index - 1_500)

        tenure.init(num_cpus=2)
        with tenure.Executor() as pool:
            unread = pool.map(note, range(3_000))
            for kind, results in [
                (SystemExit, pool.map(lambda it: it != 1_500 or sys.exit(3), range(3_000))),
                (TypeError, pool.map(lambda it: it != 1_500 or threading.Lock(), range(3_000))),
                (TypeError, pool.map(bool, [*range(1_500), threading.Lock(), 1])),
            ]:
                assert len(list(itertools.islice(results, 1_500))) == 1_500
                pytest.raises(kind, next, results)
        assert sorted(map(int, open({str(tmp_path / "log")!r}))) == list(range(3_000))
        assert list(itertools.islice(unread, 1_500))[-1] == -1
        error = pytest.raises(ZeroDivisionError, next, unread).value
        assert type(error) is ZeroDivisionError and "in note" in str(error.__cause__)
    """
    script(source).succeed()


def test_slow_calls_among_quick_ones_keep_their_order_and_can_be_cancelled(script):
    source = """
        import time, tenure

        SEEN = []

        def note(index, slow):
            SEEN.append(index)
            time.sleep(0.1 * (index in slow))
            return len(SEEN)

        tenure.init(num_cpus=2)
        with tenure.Executor(1) as pool:
            assert list(pool.map(note, range(2_000), [range(900, 905)] * 2_000)) == list(range(1, 2_001))
        with tenure.Executor(1) as pool:
            results = pool.map(note, range(5_000), [range(900, 5_000)] * 5_000)
            assert 901 in results
            results.close()
            assert pool.submit(lambda: len(SEEN)).result() < 1_500
        with tenure.Executor(2) as pool:
            results = pool.map(note, range(5_000), [range(900, 5_000)] * 5_000)
            [next(results) for _ in range(901)]
            pool.shutdown(cancel_futures=True)  # The rest would take minutes.
    """
    script(source).succeed()
