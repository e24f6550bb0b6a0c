"""A task's change to the standard streams or to the interpreter's limits ends with it."""

import pytest

LOOK = "type(sys.stdout).__name__, sys.stdin is None, sys.getrecursionlimit(), sys.get_int_max_str_digits()"
CHANGES = {
    "stdout": "sys.stdout = io.StringIO()",
    "stdin": "sys.stdin = None",
    "the recursion limit": "sys.setrecursionlimit(sys.getrecursionlimit() + 1)",
    "the digits of an integer": "sys.set_int_max_str_digits(5000)",
}
ONCE = {
    "a cached function": "prepare = functools.cache(lambda: change())",
    "a local flag": "DONE, __tenure_local__ = [], ['DONE']\ndef prepare():\n if not DONE: DONE.append(change())",
    "a singleton": "DONE = None\ndef prepare():\n global DONE\n if DONE is None: DONE = [change()]\n return DONE",
    "a flag": "DONE = False\ndef prepare():\n global DONE\n if not DONE:\n  change()\n  DONE = True",
    "a flag on a library": "def prepare():\n if not hasattr(sys, 'done'):\n  sys.done = change()",
    "a flag that setattr sets": "def prepare(): hasattr(sys, 'done') or setattr(sys, 'done', change())",
    "a cached property": "class Desk:\n @functools.cached_property\n def done(self): return [change()]\n"
    "DESK = Desk()\ndef prepare(): return DESK.done",
    "a late import": "def prepare(): import late",
    "an import": "change()\ndef prepare(): pass",
}


@pytest.mark.by_version
@pytest.mark.parametrize("case", CHANGES)
def test_a_tasks_change_to_the_interpreter_costs_no_worker(count_workers, case):
    source = f"import io, sys\ndef work(number):\n found = {LOOK}\n {CHANGES[case]}\n return found"
    assert count_workers(source) == 1


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", ONCE)
def test_a_change_that_is_made_once_is_there_for_every_task(count_workers, tmp_path, case):
    start = "import functools, io, sys\ndef change():\n sys.stdin = None\n sys.setrecursionlimit(2000)\n"
    (tmp_path / "late.py").write_text(f"{start}change()")
    count = count_workers(f"{start}{ONCE[case]}\ndef work(number):\n prepare()\n return {LOOK}")
    assert count == 1 or case == "a flag"  # That guards a set-up, and so costs the worker.


def test_an_import_beside_redirected_output_costs_no_worker_and_leaves_no_stream(count_workers, tmp_path):
    (tmp_path / "late.py").write_text("print('a banner')")
    source = f"""
        import contextlib, io, sys
        def silence(): sys.stdout = io.StringIO()
        def work(number):
            with contextlib.redirect_stdout(io.StringIO()):
                import late
            return {LOOK}, number % 2 and silence()
        """
    assert count_workers(source) == 1


@pytest.mark.parametrize("stream", ["open(1, 'w')", "io.TextIOWrapper(sys.stdout.detach())"])
def test_later_tasks_can_print_after_one_has_wrapped_the_real_output(script, stream):
    program = script(f"""
        import io, os, sys, tenure
        tenure.init(num_cpus=1)
        def wrap(): sys.stdout = {stream}
        def say(): print("printed", flush=True), os.write(1, b"written\\n")
        for task in wrap, say:
            tenure.get(tenure.remote(task).remote())
        """)
    program.succeed()
    assert "printed" in program.stdout and "written" in program.stdout


@pytest.mark.parametrize("mode", "aw")
def test_output_that_tasks_send_to_their_workers_file_is_whole(script, tmp_path, mode):
    script(f"""
        import os, sys, tenure
        tenure.init(num_cpus=1)
        def work(number):
            if not str(getattr(sys.stdout, "name", "")).endswith(".out"):
                sys.stdout = open(f"{tmp_path}/{{os.getpid()}}.out", {mode!r})
            print(number)
        tenure.get([tenure.remote(work).remote(it) for it in range(4)])
        """).succeed()
    assert sorted("".join(it.read_text() for it in tmp_path.glob("*.out")).split()) == [*"0123"]


def test_a_limit_ends_with_its_task_on_the_fast_path_and_with_its_item(script):
    script("""
        import sys, tenure
        tenure.init(num_cpus=1)
        @tenure.remote
        def work(number):
            found = sys.getrecursionlimit()
            if number % 100 == 80:
                sys.setrecursionlimit(2000)
            return found
        assert {*tenure.get([work.remote(it) for it in range(300)])} == {1000}
        assert {*tenure.get(work.map(range(300)))} == {1000}
        """).succeed()


@pytest.mark.parametrize("once", ["tenure.per_worker(Model)", "tenure.setup(Model)"])
def test_the_limit_of_a_builder_or_a_set_up_is_there_for_every_task(script, once):
    script(f"""
        import sys, tenure
        tenure.init(num_cpus=1)
        class Model:
            def __init__(self): sys.setrecursionlimit(2000)
        task = tenure.remote(lambda model: Model and sys.getrecursionlimit())
        assert tenure.get(task.remote(None)) == 1000
        model = {once}
        assert [tenure.get(task.remote(model)) for _ in range(3)] == [2000] * 3
        """).succeed()


def test_an_actor_keeps_its_limit(script):
    script("""
        import sys, tenure
        @tenure.remote
        class Solver:
            def deepen(self): sys.setrecursionlimit(2000)
            def limit(self): return sys.getrecursionlimit()
        (solver := Solver.remote()).deepen.remote()
        assert tenure.get(solver.limit.remote()) == 2000
        """).succeed()
