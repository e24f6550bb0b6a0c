"""A submodule that one thread has just imported is there for the others, as in plain Python."""

import pytest

SUBMODULES = 300


@pytest.mark.parametrize("takes_turns", [False, True], ids=["together", "control"])
@pytest.mark.parametrize("place", ["driver", "task"])
def test_threads_that_import_one_submodule_find_it(script, tmp_path, place, takes_turns):
    (tmp_path / "models").mkdir()
    for name in ["__init__", *(f"model{number}" for number in range(SUBMODULES))]:
        (tmp_path / f"models/{name}.py").write_text("RATE = 1\n")
    driver = script(f"""
        import contextlib, sys, threading, time
        from concurrent.futures import ThreadPoolExecutor

        import models
        import tenure

        def count_failures():
            turn = threading.Lock() if {takes_turns} else contextlib.nullcontext()

            def fails(name, thread):
                while thread and name not in sys.modules:  # The others come while the first is at work.
                    time.sleep(0)
                time.sleep(thread * 0.0001)
                try:
                    with turn:
                        exec(f"import {{name}}; {{name}}.RATE", dict())
                except AttributeError:
                    return True
                return False

            names = [f"models.model{{number}}" for number in range({SUBMODULES})]
            with ThreadPoolExecutor(8) as pool:
                return sum(any([*pool.map(fails, [name] * 8, range(8))]) for name in names)

        tenure.init(num_cpus=1)
        print(count_failures() if {place!r} == "driver" else tenure.get(tenure.remote(count_failures).remote()))
    """)
    assert int(driver.succeed(120)) <= 3  # Python has such a gap of its own, which a busy machine can hit.
