"""A per-worker object has its call's globals."""

import pytest

from support.scenes.client_programs import answer as answer

# A per-worker object is built again when a global that its builder uses has changed

SCENARIOS = """
    def calibrate():
        return float({read})

    @tenure.remote
    def price(notional, model):
        return notional * model

    def scenarios():
        global MARKET
        model, prices = None, []
        for rate in (1.0, 2.0, 3.0):
            MARKET = {make}
            model = model or tenure.per_worker(calibrate)
            prices.append(tenure.get(price.remote(100, model)))
        return prices

    report(scenarios)
"""


@pytest.mark.parametrize(
    ("make", "read"),
    [
        ("np.full(3, rate)", "MARKET[0]"),
        ("pd.DataFrame({'rate': [rate]})", "MARKET.rate.sum()"),
        ("tenure.put(rate)", "tenure.get(MARKET)"),
    ],
    ids=["array", "frame", "handle"],
)
def test_a_per_worker_object_follows_a_global_that_is_an_array_a_frame_or_a_handle(answer, make, read):
    assert answer(SCENARIOS.format(make=make, read=read)) in ([100, 200, 300], "refused")


def test_control_a_per_worker_object_follows_a_global_that_is_a_list(answer):
    assert answer(SCENARIOS.format(make="[rate] * 3", read="MARKET[0]")) == [100, 200, 300]


CURVES = """
    SHIFT = 0.0

    class Curve:
        def rate(self):
            return 1.0 + SHIFT

    def bootstrap():
        return 1.0 + SHIFT

    @tenure.remote
    def price(notional, model):
        return notional * model

    model = {model}

    def scenarios():
        global SHIFT
        prices = []
        for SHIFT in (0.0, 1.0, 2.0):
            prices.append(tenure.get(price.remote(100, model)))
        return prices

    report(scenarios)
"""


@pytest.mark.parametrize(
    "model",
    [
        "tenure.per_worker(lambda curve: curve.rate(), tenure.put(Curve()))",
        "tenure.per_worker(float, tenure.per_worker(bootstrap))",
    ],
    ids=["put", "per_worker"],
)
def test_a_per_worker_object_follows_the_globals_behind_a_handle_among_its_arguments(answer, model):
    assert answer(CURVES.format(model=model)) in ([100, 200, 300], "refused")


def test_control_a_per_worker_object_follows_the_globals_of_a_plain_argument(answer):
    model = "tenure.per_worker(lambda curve: curve.rate(), Curve())"
    assert answer(CURVES.format(model=model)) == [100, 200, 300]


# A per-worker object has the globals and class attributes of its task's own call

PRICER = """
    RATE = 1.0

    class Pricer:
        spread = 0.0

        def price(self, notional):
            return notional * (RATE + self.spread)

    @tenure.remote
    def price(notional, pricer):
        return pricer.price(notional)

    @tenure.remote(num_cpus=0)
    def late_notional():
        time.sleep(2)
        return 100

    pricer = {pricer}
"""

A_LATER_CALL_RUNS_FIRST = """
    def scenarios():
        global RATE
        base = [price.remote(100, pricer), price.remote(late_notional.remote(), pricer)]
        tenure.get(base[0])
        RATE = 9.0
        return tenure.get([*base, price.remote(100, pricer)])

    report(scenarios)
"""

BUMP_AND_RESTORE = """
    def scenarios():
        global RATE
        prices = [tenure.get(price.remote(100, pricer))]
        saved, {name} = {name}, {name} + 1
        prices.append(tenure.get(price.remote(100, Pricer())))
        {name} = saved
        return [*prices, tenure.get(price.remote(100, pricer))]

    report(scenarios)
"""

BUILT, PUT = PRICER.format(pricer="tenure.per_worker(Pricer)"), PRICER.format(pricer="tenure.put(Pricer())")


def test_a_per_worker_object_does_not_get_the_globals_of_a_later_call(answer):
    assert answer(BUILT, A_LATER_CALL_RUNS_FIRST) in ([100, 100, 900], "refused")


def test_control_a_put_object_does_not_get_the_globals_of_a_later_call(answer):
    assert answer(PUT, A_LATER_CALL_RUNS_FIRST) == [100, 100, 900]


@pytest.mark.parametrize("name", ["RATE", "Pricer.spread"])
def test_a_per_worker_object_does_not_keep_a_bump_that_has_been_undone(answer, name):
    assert answer(BUILT, BUMP_AND_RESTORE.format(name=name)) in ([100, 200, 100], "refused")


@pytest.mark.parametrize("name", ["RATE", "Pricer.spread"])
def test_control_a_put_object_does_not_keep_a_bump_that_has_been_undone(answer, name):
    assert answer(PUT, BUMP_AND_RESTORE.format(name=name)) == [100, 200, 100]


# A task with a per-worker object does not wait beside an idle CPU

UNEVEN = """
    tenure.shutdown()
    tenure.init(num_cpus=4, object_store_memory=256 << 20)

    @tenure.remote
    def work(seconds, model):
        began = time.time()
        time.sleep(seconds)
        return began

    def longest_wait(model):
        for seconds in (12, 0):
            tenure.get(work.remote(seconds, model))
        submitted = time.time()
        return max(tenure.get([work.remote(8, model) for _ in range(2)])) - submitted

    report(lambda: longest_wait({model}))
"""


@pytest.mark.cores(4)
def test_a_task_with_a_quickly_built_object_does_not_wait_beside_idle_cpus(answer):
    assert answer(UNEVEN.format(model="tenure.per_worker(int, '1')")) < 5


@pytest.mark.cores(4)
def test_control_a_task_with_a_put_value_does_not_wait_beside_idle_cpus(answer):
    assert answer(UNEVEN.format(model="tenure.put(1)")) < 5


CLOSURE = """
    RATE, SCALE = 2.0, 10

    def build():
        return lambda notional: notional * RATE

    @tenure.remote
    def price(notional, model):
        return model(notional) * SCALE

    report(lambda: tenure.get(price.remote(100, {model})))
"""


def test_a_closure_that_a_builder_returns_keeps_its_globals(answer):
    assert answer(CLOSURE.format(model="tenure.per_worker(build)")) == 2000


def test_control_a_closure_that_is_put_keeps_its_globals(answer):
    assert answer(CLOSURE.format(model="tenure.put(build())")) == 2000
