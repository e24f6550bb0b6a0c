"""Compares a program on a cluster with the same program in one process."""

import json
import subprocess
import sys
import textwrap

WAYS = {
    "one process": "def each(function, items): return [function(it) for it in items]",
    "tasks": """
        def each(function, items):
            return tenure.get([tenure.remote(function).remote(it) for it in items], timeout=60)
    """,
    "executor": """
        def each(function, items):
            with tenure.Executor(2) as pool: return list(pool.map(function, items))
    """,
    "joblib": """
        import joblib
        tenure.init()
        def each(function, items):
            return joblib.Parallel(2, backend="tenure")(joblib.delayed(function)(it) for it in items)
    """,
    "dask": """
        import dask, tenure.dask
        def each(function, items):
            return list(dask.compute(*map(dask.delayed(function), items), scheduler=tenure.dask.get))
    """,
    "rebuilt tasks": """
        def each(function, items):
            large = tenure.remote(lambda it: (function(it), bytes(200_000)))
            handles = [large.remote(it) for it in items]
            tenure.wait(handles, num_returns=len(handles), fetch_local=False)
            if not seen: report("fault"), pause()
            return [value for value, _ in tenure.get(handles, timeout=60)]
    """,
}


def compare(site, way: str, script: str, modules: dict[str, str]) -> None:
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    (node,) = site.add_nodes()
    driver = site.start(program(way, script) + "report(seen)")
    alone = program("one process", script) + "import json; print(json.dumps(seen))"
    folder = site.root / "home/job"
    expected = json.loads(subprocess.check_output([sys.executable, "-B", "-c", alone], cwd=folder))
    if way == "rebuilt tasks":
        assert driver.read() == "fault", driver.output()
        node.kill()
        site.add_nodes()
        driver.go_on()
    assert driver.read() == expected, driver.output()


def program(way: str, script: str) -> str:
    return "\n".join(["seen = []; see = seen.append", *map(textwrap.dedent, (WAYS[way], script)), ""])
