"""A launch with other code or packages does not get the old value."""

import os
import textwrap

import pytest

from support.scenes.nights import REFUSED, answer, kill_once_saved

# Changed code that is not seen

TASK = "print(tenure.get(tenure.checkpoint('a', tenure.remote(lambda: model.price()).remote)))"
CODE = {
    "loaded_by_its_path": f"""
        import importlib.util
        spec = importlib.util.spec_from_file_location("model", HERE / "models/model.py")
        spec.loader.exec_module(model := importlib.util.module_from_spec(spec))
        init()
        {TASK}
        """,
    "run_by_runpy": """
        import runpy
        price = runpy.run_path(str(HERE / "models/model.py"))["price"]
        init()
        print(tenure.get(tenure.checkpoint('a', tenure.remote(price).remote)))
        """,
    "on_a_path_that_the_function_adds": """
        def follow():
            sys.path.append(str(HERE / "models"))
            import model
            return tenure.remote(model.price).remote()
        init()
        print(tenure.get(tenure.checkpoint('a', follow)))
        """,
    "on_a_path_that_the_task_adds": """
        @tenure.remote
        def price():
            sys.path.append(str(HERE / "models"))
            import model
            return model.price()
        init()
        print(tenure.get(tenure.checkpoint('a', price.remote)))
        """,
    "below_the_runs_folder": f"""
        sys.path.append(str(HERE / "models"))
        import model
        RUN = HERE.parent
        init()
        {TASK}
        """,
    "control": f"""
        sys.path.append(str(HERE / "models"))
        import model
        init()
        {TASK}
        """,
}


@pytest.mark.parametrize("case", CODE)
def test_a_launch_with_an_edited_module_does_not_get_the_old_value(night, case):
    night.write("HERE = pathlib.Path(__file__).parent\n" + textwrap.dedent(CODE[case]))
    night.write("def price(): return 1", "models/model.py")
    assert night.succeed() == "1"
    night.write("def price(): return 22", "models/model.py")
    assert answer(night) in ("22", REFUSED)


@pytest.mark.parametrize("file", ["night.py", "model.py"])
@pytest.mark.parametrize("when", ["before_init", "control_after_the_launch"])
def test_code_that_is_deployed_while_a_launch_starts_is_not_taken_for_what_ran(night, trace, file, when):
    def deploy(version):
        night.write(f"def price(): return {version if file == 'model.py' else 1}", "model.py")
        night.write(f"""
            import model
            trace.stop_at("gate")  # The script loads its trades here.
            init()
            print(tenure.get(tenure.checkpoint("a", lambda: tenure.put(model.price() * {version if file == "night.py" else 1}))))
            """)

    deploy(1)
    first = night.start()
    trace.wait_for("gate")
    if when == "before_init":
        deploy(22)
    trace.open("gate")
    assert first.succeed() == "1\n"
    deploy(22)
    assert answer(night) in ("22", REFUSED)


@pytest.mark.parametrize("change", ["added", "removed", "control_edited"])
def test_a_module_that_tasks_import_if_it_exists_is_compared(night, change):
    night.write("""
        @tenure.remote
        def price():
            try:
                from overrides import RATE
            except ImportError:
                RATE = 0
            return RATE
        init()
        print(tenure.get(tenure.checkpoint("a", price.remote)))
        """)
    if change != "added":
        night.write("RATE = 1", "overrides.py")
    old = night.succeed()
    night.write("RATE = 22", "overrides.py")
    if change == "removed":
        (night.folder / "overrides.py").unlink()
    assert answer(night) != old


@pytest.mark.parametrize(
    "node_joins", ["after_init", "after_init_of_a_refused_launch", "control_before_init"]
)
def test_a_run_does_not_mix_two_versions_of_a_package_on_the_nodes(
    night, cluster, trace, tmp_path, node_joins
):
    def add_node(version):
        (site := tmp_path / version / "site-packages").joinpath(f"fernlib-{version}.dist-info").mkdir(
            parents=True
        )
        (site / "fernlib.py").write_text(f"VERSION = {version}")
        node = cluster.add_node(cpus=2, prefix=["env", f"PYTHONPATH={os.environ['PYTHONPATH']}:{site}"])
        cluster.wait_for_nodes()
        return node

    night.write("""
        @tenure.remote
        def price(trade):
            import fernlib
            if trade == "slow":
                trace.stop_at("gate")
            return fernlib.VERSION

        init()
        trace.note("init")
        slow = tenure.checkpoint("slow", price.remote, "slow")
        time.sleep(int(env("PAUSE")))  # The script prepares its next trade here.
        try:
            print(tenure.get([slow, tenure.checkpoint("quick", price.remote, "quick")]))
        finally:
            time.sleep(3)  # It sends a message about its outcome here.
        """)
    os.environ.update(TENURE_ADDRESS=cluster.address, PAUSE="0" if "refused" in node_joins else "6")
    old = add_node("1.0")
    kill_once_saved(night, 1)
    old.kill()
    cluster.wait_for_nodes()
    if "before" in node_joins:
        add_node("2.0")
    second = night.start()
    if "after" in node_joins:
        trace.wait_for("init", 2)
        add_node("2.0")
    second.exit_code()
    assert (second.stdout, answer(night)) == ("", REFUSED)
