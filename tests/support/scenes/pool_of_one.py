"""A program for an executor with one worker."""

import textwrap

IMPORTS = "import bz2, collections, functools, logging, queue, threading, numpy as np"


def four_calls(site, setup, body):
    """Those of the standard pool, and those of tenure's, whose worker is killed after the second."""
    site.write("home/job/state.py", f"{IMPORTS}\n{setup}\ndef call():\n{textwrap.indent(body, '    ')}")
    site.add_nodes()
    driver = site.start("""
        import concurrent.futures, signal, state
        def two(pool): return [float(pool.submit(state.call).result()) for _ in range(2)]

        with concurrent.futures.ProcessPoolExecutor(1) as pool:
            report(two(pool) + two(pool))
        with tenure.Executor(1) as pool:
            first = two(pool)
            os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
            try:
                report(first + two(pool))
            except concurrent.futures.process.BrokenProcessPool as error:
                report(f"broken: {error}")
        """)
    return driver.read(), driver.read()
