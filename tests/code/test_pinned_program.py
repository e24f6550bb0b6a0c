"""Earlier calls keep the program as it was, and later ones see what the driver has added since."""

RATE = """
def rate():
    try: import overrides
    except ImportError: return 1
    return overrides.RATE
"""


def test_later_calls_import_a_module_that_earlier_ones_found_absent(site):
    site.write("home/job/model.py", RATE)
    site.write("home/job/stressed/overrides.py", "RATE = 5")
    site.add_nodes(cpus=2)
    driver = site.start("""
        import model
        pool = tenure.Executor(1)
        nested = lambda: tenure.get(tenure.remote(model.rate).remote())
        rates = lambda: [run(model.rate), run(nested), pool.submit(model.rate).result(), model.rate()]
        before = rates()
        sys.path.append(os.path.abspath("stressed"))
        import overrides
        report([before, rates()])
        """)
    assert driver.read() == [[1] * 4, [5] * 4]


def test_a_task_imports_what_it_has_written_into_a_folder_of_the_job(site):
    site.cluster.add_nodes(1)
    site.cluster.wait_for_nodes()
    driver = site.start("""
        def generated(number, folder=os.path.abspath("made")):
            import importlib
            os.makedirs(folder, exist_ok=True)
            with open(f"{folder}/formula.py", "w") as file: file.write(f"VALUE = {number}")
            sys.path.insert(0, folder); sys.modules.pop("formula", None); importlib.invalidate_caches()
            return importlib.import_module("formula").VALUE
        report([run(generated, number) for number in (1, 22, 333)])
        """)
    assert driver.read() == [1, 22, 333]


def test_a_result_from_a_module_outside_the_jobs_folders_outlives_an_edit_and_its_node(site):
    site.write("shared/lib/curves.py", "RATE = 1")
    (node,) = site.add_nodes(1)
    script = """
        def losses(folder=os.path.abspath("../lib")):
            sys.path.append(folder)
            import curves
            return curves.RATE, bytes(300_000)
        result = tenure.remote(losses).remote()
        tenure.wait([result], fetch_local=False)
        report("ready")
        pause()
        report(tenure.get(result)[0])
        """
    driver = site.start(script, folder="shared/job")
    assert driver.read() == "ready"
    site.write("shared/lib/curves.py", "RATE = 11")
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == 1
