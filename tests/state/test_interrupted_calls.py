"""A call is interrupted at each step of its submission in turn. No call may then have an outdated value.

Python runs a signal's handler, or switches threads, as a function starts and after a native one has returned.
"""

import pytest

pytestmark = pytest.mark.by_version

HOUSE = """
import contextvars

SENT, HOOKS, ASSIGNED = {"r": 1}, [], 1
OWN = contextvars.ContextVar("own", default=1)

def keep(function):
    HOOKS.append(function)
"""

# What to define, how to read the number, and how to set it to `n`.
PLACES = {
    "global": ("D = {'r': 1, 'curve': np.zeros(2)}", "D['r']", "D['r'] = n"),
    "class attribute": ("class C: r = 1", "C.r", "C.r = n"),
    "stored value": (
        "R = 1\nclass Model:\n def read(self): return R\nh = tenure.put(Model())",
        "tenure.get(h).read()",
        "global R; R = n",
    ),
    "sent": ("tenure.send('house.SENT')", "house.SENT['r']", "house.SENT['r'] = n"),
    "global of a set-up": (
        "R = 1\ntenure.setup(house.keep, lambda: R)",
        "house.HOOKS[0]()",
        "global R; R = n",
    ),
    "environment": ("", "int(os.environ['R'])", "os.environ['R'] = str(n)"),
}
OF_EACH_THREAD = {
    "decimal context": ("", "decimal.getcontext().prec", "decimal.getcontext().prec = n"),
    "context variable": ("tenure.send('house.OWN')", "house.OWN.get()", "house.OWN.set(n)"),
}

# What to make once, how to submit a call, how to read its value, and the files whose steps count.
INTERFACES = {
    "task": (
        "t = tenure.remote(read)",
        "t.remote()",
        "tenure.get(it)",
        "_api/remote _functions _script _state _values/watch",
    ),
    "executor": (
        "p = tenure.Executor(2)",
        "p.submit(read)",
        "it.result()",
        "_connectors _script _values/watch",
    ),
}

PROGRAM = """
import decimal, os, sys, threading
import numpy as np
import tenure, house

tenure.init(num_cpus=2, object_store_memory=128 << 20)
{define}
def read(): return {read}
def change(n): {change}
{make}
submit, result = lambda: {submit}, lambda it: {result}
FOLDERS = tuple(os.path.join(tenure.__path__[0], it) for it in {files!r}.split())

def at_a_new_step(steps, action):
    '''Submits a call, and acts at the first of its steps that is not yet among these.'''
    def notice(frame, event, native):
        if event == "c_return" and native.__name__ == "__enter__":
            return  # Only Python 3.14 reports this step of `with`, after which no code could release the lock.
        step = frame.f_code, frame.f_lasti, event == "call" and (frame.f_back.f_code, frame.f_back.f_lasti)
        if event in ("call", "c_return") and frame.f_code.co_filename.startswith(FOLDERS) and step not in steps:
            steps.add(step)
            sys.setprofile(None)
            action()
    sys.setprofile(notice)
    try:
        return submit()
    finally:
        sys.setprofile(None)

def expect(n):
    change(n)
    assert (seen := result(submit())) == n, (seen, n, where)

def place():
    global where
    frame = sys._getframe(3)
    where = frame.f_code.co_qualname, frame.f_lineno, frame.f_back.f_code.co_qualname, frame.f_back.f_lineno

where = None
"""

CTRL_C = """
def press():
    place()
    raise KeyboardInterrupt

for later in 2, 1:
    steps, count = set(), -1
    while count < (count := len(steps)):
        expect(1), expect(1)
        change(2)
        try:
            at_a_new_step(steps, press)
        except KeyboardInterrupt:
            pass
        if later == 1:
            change(1)
        assert (seen := result(submit())) == later, (seen, later, where)
    assert count > 30
"""

OTHER_THREAD = """
def other():
    change(3)
    calls.append((3, submit()))

def switch():
    place()
    thread.start()
    thread.join(0.03)  # It may need a lock that this thread has.

steps, count = set(), -1
while count < (count := len(steps)):
    expect(1), expect(1)
    change(2)
    thread, calls = threading.Thread(target=other), []
    calls.append((2, at_a_new_step(steps, switch)))
    if thread.ident:
        thread.join()
        assert len(calls) == 2
    assert all(result(call) == n for n, call in calls), where
assert count > 30
"""


def run(script, tmp_path, place, interface, disturbance):
    (tmp_path / "house.py").write_text(HOUSE)
    (define, read, change), (make, submit, result, files) = (
        (PLACES | OF_EACH_THREAD)[place],
        INTERFACES[interface],
    )
    if interface == "executor" and place not in ("global", "class attribute", "stored value"):
        files = "_connectors/pool _connectors/callers_state"  # Each change starts workers, which is slow.
    source = PROGRAM.format(
        define=define, read=read, change=change, make=make, submit=submit, result=result, files=files
    )
    script(source + disturbance).succeed(within_s=170)


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("place", PLACES)
def test_the_call_after_ctrl_c_has_the_state_of_its_time(script, tmp_path, place, interface):
    run(script, tmp_path, place, interface, CTRL_C)


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("place", OF_EACH_THREAD)
def test_calls_that_overlap_each_have_their_own_threads_state(script, tmp_path, place, interface):
    run(script, tmp_path, place, interface, OTHER_THREAD)
