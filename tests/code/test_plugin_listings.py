"""R149: what `pkgutil.iter_modules` gives on a machine that lacks the driver's files."""

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


def test_a_task_lists_the_jobs_top_level_modules_and_is_told_of_a_folder(site):
    for file in ("desk_fx.py", "desk_rates/__init__.py", "folder/desk_credit.py"):
        site.write(f"home/job/{file}", "RATE = 5")
    site.add_nodes()
    source = """
        import importlib, pkgutil

        def plugins():
            found = [it for it in pkgutil.iter_modules() if it.name.startswith("desk_")]
            return sorted([it.name, it.ispkg, importlib.import_module(it.name).RATE] for it in found)

        def in_a_folder(folder):
            try:
                return list(pkgutil.iter_modules([folder]))
            except RuntimeError as error:
                return "would find desk_credit" in str(error)

        report([run(plugins), run(in_a_folder, os.path.join(os.path.dirname(__file__), "folder"))])
    """
    assert site.start(source).read() == [[["desk_fx", False, 5], ["desk_rates", True, 5]], True]
