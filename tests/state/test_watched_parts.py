"""A change between two calls of one function must be noticed, even if no new object takes part in it."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import send

pytestmark = REPRODUCTION

SLOTS = """
class Order:
    __slots__ = "bid", "offer"
A = Order()
A.bid = 5
B = None
def read(): return [getattr(A, it, None) for it in Order.__slots__]
"""
PAIR = "A, B = {}\ndef read(): return [list(A), list(B)]"
MOVES = {
    "lists": (PAIR.format("[1, 2], []"), "B.append(A.pop(0))", [[2], [1]]),
    "dicts": (PAIR.format("{'a': 1, 'b': 2}, {}"), "B['b'] = A.pop('b')", [["a"], ["b"]]),
    "sets": (PAIR.format("{1}, set()"), "B.add(A.pop())", [[], [1]]),
    "in_a_librarys_object": (
        "import collections\nA, B = collections.UserList([[1, 2], []]), None\ndef read(): return A.data",
        "A[1].append(A[0].pop(0))",
        [[2], [1]],
    ),
    "in_a_librarys_object_backwards": (
        "import collections\nA, B = collections.UserList([[], [1, 2]]), None\ndef read(): return A.data",
        "A[0].append(A[1].pop(0))",
        [[1], [2]],
    ),
    "slots": (SLOTS, "A.offer = A.bid; del A.bid", [None, 5]),
    "control_slots": (SLOTS, "A.offer = 6; del A.bid", [None, 6]),
    "control_lists": (PAIR.format("[1, 2], []"), "B.append(A.pop(0) + 2)", [[2], [3]]),
}


@pytest.mark.parametrize(("case", "move", "expected"), MOVES.values(), ids=MOVES)
def test_a_task_sees_that_a_value_has_moved_next_door(site, case, move, expected):
    site.write("home/job/case.py", case)
    site.add_nodes(cpus=1)
    program = f"""
        import case
        A, B, read = case.A, case.B, tenure.remote(case.read)
        tenure.get(read.remote())
        {move}
        report(tenure.get(read.remote()))
        """
    assert site.start(program).read(180) == expected


@pytest.mark.parametrize("kind", ["collections.UserDict", "dict"], ids=["of_a_library", "control"])
def test_a_task_sees_what_a_thread_set_while_an_earlier_call_was_made(site, kind):
    case = f"import collections\nOPTIONS = {kind}(rate=1)\ndef read(): return OPTIONS['rate']"
    site.write("home/job/case.py", case)
    site.add_nodes(cpus=1)
    # The profiler only picks the moment: the call has just read the options.
    program = """
        import case, sys, threading
        read, now, end = tenure.remote(case.read), threading.Event(), threading.Event()
        def change():
            now.wait()
            case.OPTIONS["rate"] = 2
            done.set()
            end.wait()
        def pause(frame, event, result):
            is_added = event == "return" and frame.f_code.co_name == "of_node"
            if is_added and frame.f_locals.get("obj") is options:
                now.set()
                done.wait()
        options, done = getattr(case.OPTIONS, "data", case.OPTIONS), threading.Event()
        threading.Thread(target=change, daemon=True).start()
        sys.setprofile(pause)
        first = read.remote()
        sys.setprofile(None)
        now.set()
        done.wait()
        tenure.get(first)
        report(tenure.get(read.remote()))
        """
    assert site.start(program).read(180) == 2


REMEDIES = {
    "test_a_task_sees_that_a_value_has_moved_next_door": send("case.A", "case.B").naming("case.A"),
    "test_a_task_sees_what_a_thread_set_while_an_earlier_call_was_made": send("case.OPTIONS"),
}
