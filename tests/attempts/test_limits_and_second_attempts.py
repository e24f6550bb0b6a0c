"""Programs that were broken by changes for R112 and R177."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.overlapping import overlapping as overlapping

pytestmark = REPRODUCTION

# The first attempt has 14 s of work left when the second fails.
LONG_FIRST_ATTEMPT = """
        result = night.remote()
        await_both_nodes()
        until("raised")
        tenure.wait([result], timeout=14)
        (SIGNS / "finish").touch()
        try:
            print(tenure.get(result, timeout=60))
        except OSError:
            print("raised")
"""
OPTIONS = [pytest.param("", id="control"), pytest.param("retry_exceptions=[OSError]", id="retries")]


@pytest.mark.parametrize("options", OPTIONS)
@pytest.mark.parametrize("second_attempt", ["raises", "is_killed"])
def test_a_pause_leaves_no_half_of_a_file_of_a_task_that_cleans_up_after_exceptions(
    overlapping, options, second_attempt
):
    """It is safe to retry after any `Exception`, but a `KeyboardInterrupt` is not one."""
    program, _ = overlapping(
        f"""
        def take(lock):
            os.lockf(lock.fileno(), os.F_TEST, 0)  # A confined attempt may test a lock, and is killed if it takes one.
            os.lockf(lock.fileno(), os.F_TLOCK, 0)

        @tenure.remote(num_cpus=1, {options})
        def night():
            rows = SIGNS / "rows"
            with open(SIGNS / "lock", "a") as lock:
                with contextlib.suppress(PermissionError):
                    take(lock)
                begin()
                until("both_answer")
                try:
                    take(lock)
                except PermissionError:
                    open(SIGNS / "raised", "a").close()
                    if CASE == "is_killed":
                        os.lockf(lock.fileno(), os.F_TLOCK, 0)
                    raise
                if not rows.exists():
                    try:
                        with open(rows, "w") as file:
                            file.write("1 2 ")
                            until("finish")
                            file.write("3 4")
                    except Exception:
                        rows.unlink()
                        raise
                return sum(map(int, rows.read_text().split()))
        {LONG_FIRST_ATTEMPT}""",
        second_attempt,
    )
    total = program.succeed().strip()
    assert total == "10"


@pytest.mark.parametrize("options", OPTIONS)
def test_a_pause_does_not_cut_short_a_child_that_has_forbidden_backups(overlapping, options):
    """Only the parent retries exceptions. The child's folder is in the way of every later run, unless it finishes."""
    program, _ = overlapping(
        f"""
        @tenure.remote(num_cpus=0, backup=False)
        def simulate():
            try:
                (SIGNS / "scratch").mkdir()
            except FileExistsError:
                open(SIGNS / "raised", "a").close()
                raise
            until("finish")
            (SIGNS / "scratch").rmdir()
            return "paths"

        @tenure.remote(num_cpus=1, {options})
        def night():
            if (attempt := begin()) <= 2:
                until("both_answer" if attempt == 1 else "scratch")
            return tenure.get(simulate.remote())
        {LONG_FIRST_ATTEMPT}""",
        "",
    )
    paths = program.succeed().strip()
    assert paths == "paths"


@pytest.mark.parametrize("module", [pytest.param("json", id="control"), "imported_late"])
def test_a_limit_ends_a_busy_task_while_one_of_its_threads_waits_for_the_drivers_code(site, module):
    site.add_nodes()
    site.write("home/job/imported_late.py")
    driver = site.start(f"""
        import ctypes, threading

        @tenure.remote(timeout=2, max_retries=0)
        def search(signs):
            os.mkdir(signs + "/begun")
            time.sleep(0.5)
            threading.Thread(target=__import__, args=[{module!r}]).start()
            end = time.monotonic() + 7
            while time.monotonic() < end:
                pass
            os.mkdir(signs + "/overran")

        found = search.remote(sys.argv[1])
        while not os.path.exists(sys.argv[1] + "/begun"):
            time.sleep(0.01)
        ctypes.PyDLL(None).sleep(9)  # A native call that keeps the interpreter's lock.
        outcome(lambda: tenure.get(found, timeout=60))
        report(os.path.exists(sys.argv[1] + "/overran"))
        """)
    has_overrun = driver.read()
    assert not has_overrun


OPEN_CASES = {
    "test_a_limit_ends_a_busy_task_while_one_of_its_threads_waits_for_the_drivers_code[imported_late]": "R177?",
}
