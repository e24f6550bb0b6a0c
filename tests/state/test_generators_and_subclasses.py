"""Libraries' global generators, the script's subclasses, and tables that a module fills on first use."""

import textwrap

import pytest

from support.remedies import cases, local, send

# It has as much of PyTorch's interface as the runtime uses.
TORCH = """
    import array
    class Generator:
        seed = state = 1000
        def manual_seed(self, seed):
            self.seed = self.state = seed
            return self
        def initial_seed(self): return self.seed
        def get_state(self): return array.array("q", [self.state])
        def draw(self):
            self.state += 1
            return self.state
    default_generator = Generator()
    def manual_seed(seed): return default_generator.manual_seed(seed)
"""

# For each bug: a module called `book`, a driver's program, and what that would report in one process.
CASES = {
    "W24": (
        """
        import tenure, uuid, numpy as np
        RUN, TOTALS, LOADS = [uuid.uuid4().hex], np.zeros(1), 0
        def load():
            global LOADS
            if not LOADS: TOTALS[0], LOADS = TOTALS[0] + 7, 1
            return TOTALS[0]
        one, other = (tenure.remote(lambda: RUN and load()) for _ in range(2))
        """,
        "report([tenure.get(each.remote(), timeout=60) for each in (book.one, book.other)])",
        [7, 7],
    ),
    "W83": (
        """
        import threading
        class Trade:
            def __init__(self): self.lock, self.size = threading.Lock(), 5
        NAMED = {}
        def total(): return sum(it.size for it in NAMED.values())
        """,
        """
        book.NAMED[object()] = book.Trade()
        report(run(book.total))
        """,
        5,
    ),
    "W88": (
        """
        import os
        MEMO = {}
        def price(trade):
            if trade not in MEMO: MEMO[trade] = trade * trade
            return MEMO[trade], os.getpid()
        """,
        """
        price = tenure.remote(book.price)
        report(len({book.price(it) and tenure.get(price.remote(-it), timeout=60)[1] for it in range(1, 7)}) <= 3)
        """,
        True,
    ),
}


def install_torch(site):
    for side in ("driver", "node"):
        site.write(f"{side}/site-packages/torch.py", TORCH)


def test_a_task_that_seeds_pytorch_does_not_draw_from_the_scripts_copy_of_its_generator(site):
    install_torch(site)
    site.add_nodes()
    driver = site.start("""
        import torch
        kept = torch.manual_seed(0)
        seeded = tenure.remote(lambda: torch.manual_seed(5) and kept.draw())
        report([outcome(lambda: tenure.get(seeded.remote(), timeout=60)) for _ in range(3)])
        report([
            run(lambda: torch.default_generator.draw() and kept.draw()),
            run(lambda: kept and torch.manual_seed(7).draw()),
            run(lambda: torch.manual_seed(8) and kept.manual_seed(8).draw()),
        ])
        """)
    assert [driver.read(), driver.read()] == [["error"] * 3, [1, 8, 9]], driver.output()


def test_a_task_that_seeds_pytorch_does_not_draw_from_a_copy_in_an_argument_or_in_a_pool(site):
    install_torch(site)
    site.add_nodes()
    driver = site.start("""
        import torch
        kept = torch.manual_seed(0)
        def seed(): torch.manual_seed(5)
        def draw(): return kept.draw()
        report([run(lambda it: it.draw(), kept), run(lambda it: seed() or it.manual_seed(5).draw(), kept)])
        given = [kept, kept, tenure.put(kept)]
        seeded = tenure.remote(lambda it: torch.manual_seed(6) and it.draw())
        report([outcome(lambda: tenure.get(seeded.remote(it), timeout=60)) for it in given])
        for initializer in (None, seed):
            with tenure.Executor(1, initializer) as pool:
                pool.submit(lambda: bool(kept)).result()
                report([outcome(pool.submit(draw).result) for _ in range(2)])
        """)
    expected = [[1, 6], ["error"] * 3, [1, 2], ["error"] * 2]
    assert [driver.read() for _ in expected] == expected, driver.output()


def test_a_task_that_seeds_pytorch_does_not_draw_from_the_default_generator_as_its_argument(site):
    install_torch(site)
    site.add_nodes()
    driver = site.start("""
        import torch
        report(run(lambda it: torch.manual_seed(5) and it.draw(), torch.default_generator) in (6, "error"))
        """)
    assert driver.read() is True, driver.output()


def test_a_task_that_sets_the_seed_which_pytorch_has_already_does_not_draw_from_a_copy(site):
    install_torch(site)
    site.add_nodes()
    driver = site.start("""
        import torch
        run(lambda: bool(torch.manual_seed(5)))
        report(run(lambda it: torch.manual_seed(5) and it.draw(), torch.default_generator) in (6, "error"))
        """)
    assert driver.read() is True, driver.output()


@pytest.mark.xfail(reason="W303", raises=AssertionError, strict=True)
def test_a_task_that_seeds_pytorch_only_for_a_while_may_draw_from_a_copy(site):
    """It puts the generator back, as `torch.random.fork_rng` does."""
    install_torch(site)
    site.add_nodes()
    driver = site.start("""
        import torch
        kept = torch.manual_seed(0)
        def draw():
            before = torch.default_generator.initial_seed()
            torch.manual_seed(5)
            torch.default_generator.manual_seed(before)
            return kept.draw()
        report(outcome(lambda: tenure.get(tenure.remote(draw).remote(), timeout=60)))
        """)
    assert driver.read() == 1, driver.output()


def test_a_librarys_global_generator_is_a_copy_as_an_argument(site):
    """This is a limit of running in several processes. One process would draw 6, after the seed."""
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/dice.py", TORCH)
    site.add_nodes()
    driver = site.start("""
        import dice
        report(run(lambda it: dice.manual_seed(5) and it.draw(), dice.default_generator))
        """)
    assert driver.read() == 1001, driver.output()


def test_a_pools_call_is_not_refused_for_what_an_earlier_one_drew_before_it_raised(site):
    install_torch(site)
    site.add_nodes()
    driver = site.start("""
        import torch
        kept = torch.manual_seed(0)
        calls = [lambda: kept.draw(), lambda: torch.manual_seed(4) and kept.draw() / 0, lambda: 5]
        with tenure.Executor(1) as pool:
            report([outcome(pool.submit(it).result) for it in calls])
        """)
    assert driver.read() == [1, "error", 5], driver.output()


def test_a_task_finds_a_subclass_that_was_defined_after_its_functions_first_call(site):
    site.add_nodes()
    driver = site.start("""
        class Product: pass
        count = tenure.remote(lambda: len(Product.__subclasses__()))
        kinds = []
        for number in range(3):
            report(tenure.get(count.remote(), timeout=60))
            kinds.append(type(f"Kind{number}", (Product,), {}))
        """)
    assert [driver.read() for _ in range(3)] == [0, 1, 2], driver.output()


@pytest.mark.parametrize("bug", CASES)
def test_the_remainder_of_a_bug_is_gone(site, bug):
    module, program, expected = CASES[bug]
    site.write("home/job/book.py", module)
    install_torch(site)
    site.add_nodes()
    driver = site.start("import book\n" + textwrap.dedent(program))
    assert driver.read() == expected, driver.output()


REMEDIES = cases(
    test_the_remainder_of_a_bug_is_gone,
    {"W24": local("book.RUN"), "W83": send("book.NAMED")},
)


EXPECTED_ERRORS = {
    "test_a_task_that_seeds_pytorch_only_for_a_while_may_draw_from_a_copy": "This task seeded PyTorch",
}
