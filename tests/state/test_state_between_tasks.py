"""A task's answer does not depend on what its worker has run, or on how that worker was started."""

import sys

import pytest

from support.processes import Program


@pytest.mark.parametrize("bump", ["config.RATE = 2", pytest.param("pass", id="control")])
def test_the_driver_can_take_back_a_tasks_change_to_a_module(script, tmp_path, bump):
    (tmp_path / "config.py").write_text("RATE = 1")
    program = script(f"""
        import config, tenure
        @tenure.remote
        def rate(bumps):
            if bumps:
                {bump}
            return config.RATE
        tenure.init(num_cpus=1)
        tenure.get(rate.remote(True))
        config.RATE = 1
        try:
            print(tenure.get(rate.remote(False)))
        except tenure.exceptions.StateError:
            print("refused")
    """)
    assert program.succeed() in ("1\n", "refused\n")


@pytest.mark.parametrize("declaration", ["tenure.constant('config.RATES')", ""], ids=["constant", "control"])
def test_a_change_to_a_constant_is_seen_or_refused(script, tmp_path, declaration):
    (tmp_path / "config.py").write_text("RATES = [1]")
    program = script(f"""
        import config, tenure
        {declaration}
        rate = tenure.remote(lambda: config.RATES[0])
        tenure.init(num_cpus=1)
        tenure.get(rate.remote())
        config.RATES[0] = 2
        try:
            print(tenure.get(rate.remote()))
        except tenure.exceptions.StateError:
            print("refused")
    """)
    assert program.succeed() in ("2\n", "refused\n")


@pytest.mark.parametrize("flag", ["-O", pytest.param("-B", id="control")])
def test_a_modules_assertions_are_off_in_tasks_if_they_are_in_the_driver(tmp_path, flag):
    (tmp_path / "checks.py").write_text("def are_on(): return __debug__")
    (tmp_path / "main.py").write_text(
        "import checks, tenure\ntenure.init(num_cpus=1)\n"
        "try: print(tenure.get(tenure.remote(checks.are_on).remote()) == checks.are_on())\n"
        "except tenure.exceptions.StateError: print(True)"
    )
    assert Program([sys.executable, flag, tmp_path / "main.py"], tmp_path / "main").succeed() == "True\n"


def test_a_module_that_reads_a_result_as_it_is_imported_ends(script, tmp_path):
    (tmp_path / "curves.py").write_text(
        "import tenure\ndef fit(): return 1\nRATE = tenure.get(tenure.remote(fit).remote())\ndef rate(): return RATE"
    )
    program = script("""
        import tenure
        tenure.init(num_cpus=2)
        import curves
        print(len(tenure.wait([tenure.remote(curves.rate).remote()], timeout=20)[0]))
    """)
    assert program.succeed() == "1\n"


def test_a_module_can_fill_a_table_with_its_own_tasks_as_it_is_imported(script, tmp_path):
    (tmp_path / "curves.py").write_text(
        "import tenure\nSHIFT = 3\ndef shifted(x): return x + SHIFT\n@tenure.remote\ndef fit(x): return shifted(x)\n"
        "RATES = tenure.get([fit.remote(it) for it in range(2)])\n"
        "@tenure.remote\ndef rates(): return [*RATES, tenure.get(fit.remote(5))]"
    )
    source = "import tenure\ntenure.init(num_cpus=2)\nimport curves\nprint(tenure.get(curves.rates.remote()))"
    assert script(source).succeed() == "[3, 4, 8]\n"
