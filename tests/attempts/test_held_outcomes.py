"""A worker with short tasks leaves their outcomes in shared memory. Its next task can neither delay nor lose them."""

CHAIN = """
import ctypes
FOLDER = sys.argv[1]

@tenure.remote(max_retries=0)
def step(state, number, ending=None):
    with open(FOLDER + "/runs", "a") as runs: print(number, file=runs)
    if ending == "crash":
        os.kill(os.getpid(), 9)
    while ending == "hang" and not os.path.exists(FOLDER + "/finish"):
        ctypes.PyDLL(None).usleep(200_000)  # It keeps the interpreter's lock.
    return number, bytes(number % 7 * 12_000)  # Some fill the ring, and some go through the store.

def chain(ending):
    states = [tenure.remote(time.sleep).remote(0.3)]  # The whole chain is on the node before it starts.
    for number in range(60):
        states.append(step.remote(states[-1], number))
    return states[1:], step.remote(states[-1], 60, ending)
"""


def test_a_task_that_never_ends_does_not_hold_back_earlier_results(site):
    site.add_nodes()
    driver = site.start(f"""{CHAIN}
earlier, last = chain("hang")
report([number for number, _ in tenure.get(earlier, timeout=60)])
open(FOLDER + "/finish", "w").close()
report(tenure.get(last, timeout=60)[0])
""")
    assert [driver.read(), driver.read()] == [list(range(60)), 60], driver.output()


def test_a_crash_neither_fails_nor_repeats_the_tasks_before_it(site):
    site.add_nodes()
    driver = site.start(f"""{CHAIN}
earlier, last = chain("crash")
tenure.wait([last], timeout=60)
report([number for number, _ in tenure.get(earlier, timeout=60)])
""")
    assert driver.read() == list(range(60)), driver.output()
    assert (driver.folder / "runs").read_text().split() == list(map(str, range(61)))
