"""A library that says `import ray` runs on tenure after `stand_in_for_ray`, in the driver and in tasks."""

import pytest

LIBRARY = """
import ray
from ray.exceptions import RayTaskError
from ray.util import get_node_ip_address
from ray.util.queue import Queue

@ray.remote
def square(x):
    return x * x

@ray.remote
def sum_of_squares(count):
    handles = [square.remote(x) for x in range(count)]
    assert isinstance(handles[0], ray._raylet.ObjectRef)
    return sum(ray.get(handles))
"""


@pytest.mark.by_version
@pytest.mark.parametrize("folder", [".", "site-packages"])
def test_a_library_runs_unchanged_though_ray_is_installed(script, tmp_path, folder):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "ray.py").write_text("raise SystemExit('the installed Ray was imported')")
    (tmp_path / folder / "library.py").write_text(LIBRARY)
    source = """
        import tenure
        tenure.stand_in_for_ray()
        import library, ray

        def late():
            import ray.actor
            return ray.actor is tenure.actor

        for _ in range(2):
            ray.init(num_cpus=2)
            print(ray.get([library.sum_of_squares.remote(4), ray.remote(late).remote()]))
            with tenure.Executor(2) as pool:
                print(pool.submit(late).result())
            ray.shutdown()
    """
    assert script(source, PYTHONPATH=str(installed)).succeed() == "[14, True]\nTrue\n" * 2


def test_an_installed_ray_is_not_hidden_unasked_or_replaced_once_imported(script, tmp_path):
    (tmp_path / "ray.py").write_text("NAME = 'real'")
    source = """
        import tenure, ray
        tenure.init(num_cpus=1)
        try:
            tenure.stand_in_for_ray()
        except RuntimeError as error:
            print(error)
        print(tenure.get(tenure.remote(lambda: __import__("ray").NAME).remote()))
    """
    refusal, name = script(source).succeed().splitlines()
    assert refusal.startswith("Ray has been imported already") and name == "real"


def test_what_tenure_lacks_is_named(script):
    program = script("import tenure; tenure.stand_in_for_ray(); import ray.data")
    assert program.exit_code() == 1
    assert "has no ray.data. tenure runs tasks, and has none of Ray's libraries" in program.stderr


def test_placement_groups_and_detached_actors_are_refused_with_a_remedy(script):
    source = """
        import pytest, tenure
        tenure.stand_in_for_ray()
        import ray
        from tenure.util.placement_group import placement_group
        from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy

        for use in placement_group, ray.util.placement_group, PlacementGroupSchedulingStrategy:
            with pytest.raises(NotImplementedError, match="no placement groups .* named resources"):
                use([{"CPU": 1}])
        with pytest.raises(ImportError, match="no placement groups"):
            import ray.util.placement_group
        with pytest.raises(ValueError, match="no placement groups"):
            ray.remote(placement_group_capture_child_tasks=True)
        with pytest.raises(ValueError, match="detached.* a driver that stays"):
            ray.remote(lifetime="detached")(type("Cache", (), {}))
    """
    script(source).succeed()


def test_an_assignment_to_an_actors_class_reaches_its_instances(script):
    source = """
        import tenure
        from unittest import mock

        @tenure.remote
        class Desk:
            RATE = 1
            def rates(self): return self.RATE, Desk.RATE

        for Desk.RATE in 2, 3:
            print(tenure.get(Desk.remote().rates.remote()))
        Desk.start = lambda: Desk.remote()
        with mock.patch.object(Desk, "rates", lambda self: 4):
            print(tenure.get(Desk.start().rates.remote()))
        print(tenure.get(Desk.start().rates.remote()))
    """
    assert script(source).succeed() == "(2, 2)\n(3, 3)\n4\n(3, 3)\n"


def test_a_task_knows_its_nodes_address_and_its_variables(cluster, script):
    cluster.add_node(cpus=1)
    source = """
        import tenure as ray
        ray.init(runtime_env={"env_vars": {"DESK": "rates"}})

        @ray.remote(runtime_env={"env_vars": {"BOOK": "7"}})
        def where():
            context = ray.get_runtime_context()
            return context.get_node_id(), ray.util.get_node_ip_address(), context.runtime_env

        node, address, env = ray.get(where.remote())
        assert (node, address) in [(it["NodeID"], it["NodeManagerAddress"]) for it in ray.nodes()]
        assert ray.util.get_node_ip_address().startswith("127.")
        print(env, ray.get_runtime_context().get_runtime_env_string())
    """
    printed = script(source, TENURE_ADDRESS=cluster.address).succeed()
    assert printed == """{'env_vars': {'DESK': 'rates', 'BOOK': '7'}} {"env_vars": {"DESK": "rates"}}\n"""
