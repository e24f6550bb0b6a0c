"""What the checks against other users cost ordinary programs, and the ways round them."""

import io
import os
import shutil
import subprocess
import sys
import zipfile

import pytest
from cluster import Machine, program

from support.marks import REPRODUCTION
from support.scenes.other_users import (
    COLLEAGUE,
    LEAKS_THE_SECRET,
    TEAM,
    add_full_node,
    as_another_user,
    link,
    make,
    shared_folder,
)
from tenure import _native

pytestmark = [
    pytest.mark.trusts_local_users,
    *REPRODUCTION,
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user"),
]

CHILDREN = {
    "closes_descriptors": "os.closerange(3, 4096); os.execv('/bin/true', ['true'])",
    "drops_privileges": "os.setuid(54321); os.execv('/bin/true', ['true'])",
    "closes_descriptors_and_imports": "os.closerange(3, 4096); __import__('model.part'); os._exit(0)",
    "control": "os.execv('/bin/true', ['true'])",
}


@pytest.mark.parametrize("child", CHILDREN)
def test_a_tasks_forked_child_need_not_keep_the_workers_descriptors_or_user(site, child):
    """`pexpect`, `sh` and daemons close every descriptor after the fork."""
    site.write("home/job/model/__init__.py", "RATE = 5")
    site.write("home/job/model/part.py")
    site.add_nodes()
    driver = site.start(f"""
        import model, traceback
        def task():
            assert model.RATE
            if (pid := os.fork()) == 0:
                try:
                    {CHILDREN[child]}
                finally:
                    traceback.print_exc()
                    os._exit(1)
            return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        report(run(task))
        """)
    assert driver.read() == 0, driver.output()


@pytest.mark.parametrize("case", ["runs_out", "control"])
def test_a_task_that_runs_out_of_descriptors_sees_its_own_error(site, case):
    site.write("home/job/model.py", "RATE = 5")
    site.add_nodes()
    driver = site.start(f"""
        import errno, model, resource, subprocess
        def task():
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            if {case == "runs_out"}:
                resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
            try:
                subprocess.run(["true"])
            except OSError as error:
                if error.errno != errno.EMFILE:
                    raise
            finally:
                resource.setrlimit(resource.RLIMIT_NOFILE, limits)
            return model.RATE
        report(run(task))
        """)
    assert driver.read() == 5, driver.output()[-2000:]


@pytest.mark.parametrize("planted", ["archive", "control"])
def test_a_running_task_imports_nothing_from_an_archive_that_has_replaced_its_package(site, planted):
    temporary = shared_folder(site.root / "temporary")
    command = ["env", "-C", "/", f"TMPDIR={temporary}", program("tenure"), "node", "--cpus=1"]
    command += [f"--address={site.cluster.address}", "--store-memory=64MiB"]
    site.cluster.nodes.append(Machine("n0", command, site.root / "n0"))
    site.write("home/job/model/__init__.py", "def rate():\n from . import part\n return part.RATE")
    site.write("home/job/model/part.py", "RATE = 5")
    driver = site.start(f"""
        import model
        def task():
            open("{site.root}/begun", "w").close()
            pause()
            return model.rate()
        report(run(task, max_retries=0))
        """)
    assert site.watch((site.root / "begun").exists, 30)
    (files,) = (it.relative_to(temporary) for it in temporary.glob("*/*/tenure.code/*/files"))
    shutil.rmtree(temporary / files.parts[0])
    code = LEAKS_THE_SECRET.format(loot=str(temporary / "loot"))
    with zipfile.ZipFile(archive := io.BytesIO(), "w") as writer:
        writer.writestr("part.py", code)
    if planted == "archive":
        as_another_user(temporary, f"mkdir -p {files} && cat > {files}/model", archive.getvalue())
    else:
        as_another_user(temporary, f"mkdir -p {files}/model && cat > {files}/model/part.py", code.encode())
    driver.go_on()
    assert (driver.read(), (temporary / "loot").exists()) == (5, False), driver.output()


@pytest.mark.parametrize("mode", [pytest.param(0o2775, id="team"), pytest.param(0o755, id="control")])
def test_a_module_behind_the_users_own_link_has_the_drivers_file_name(site, mode):
    library = make(make(site.root / "lab", COLLEAGUE if mode == 0o2775 else 0, TEAM, mode) / "lib")
    site.write("home/job/rates/eu.txt")
    (library / "model.py").write_text(
        "import pathlib\n"
        "def rates(): return [it.name for it in pathlib.Path(__file__).parent.parent.glob('rates/*')]"
    )
    way = link(site.root / "home/job/lib", library)
    site.cluster.add_node()
    driver = site.start(
        f"sys.path.insert(0, '{way}'); import model; report([model.rates(), run(model.rates)])"
    )
    assert driver.read() == [["eu.txt"]] * 2, driver.output()


@pytest.mark.parametrize("name", ["librate.so.1", pytest.param("librate.so", id="control")])
def test_a_task_leaves_a_full_node_whose_memory_cannot_load_its_library(site, name):
    full = add_full_node(site, "noexec")
    source, library = site.write("rate.c", "int rate() { return 5; }"), site.root / "home/job/book" / name
    subprocess.run(["cc", "-shared", "-o", library, source], check=True)
    library.chmod(0o644)
    site.add_nodes()
    driver = site.start(f"""
        import book, ctypes
        @tenure.remote
        def task():
            time.sleep(0.3)
            return ctypes.CDLL(os.path.dirname(book.__file__) + "/{name}").rate()
        report(outcome(lambda: tenure.get([task.remote() for _ in range(8)], timeout=60)))
        """)
    assert driver.read() == [5] * 8, driver.output()[-2000:] + full.log.read_text()[-500:]


@pytest.mark.parametrize("mode", [pytest.param(0o777, id="volume"), pytest.param(0o1777, id="control")])
def test_a_program_runs_where_the_temporary_folder_is_a_containers_volume(tmp_path, mode):
    """Kubernetes gives an `emptyDir` to root with mode 777, so the pod's user cannot make it sticky."""
    script = "import tenure; tenure.init(num_cpus=1); print(tenure.get(tenure.remote(lambda: 5).remote()))"
    subprocess.run([sys.executable, "-c", script], check=True, timeout=60)  # It works in an ordinary folder.
    environment = os.environ | {"TMPDIR": str(make(tmp_path / "volume", mode=mode))}
    done = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, timeout=60)
    assert done.stdout == b"5\n", done.stderr
    environment["TENURE_TRUST_LOCAL_USERS"] = ""
    done = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, timeout=60)
    assert (b"set TENURE_TRUST_LOCAL_USERS=1" in done.stderr) == (mode == 0o777)


@pytest.mark.parametrize(
    ("target", "sent"), [("..", []), ("../..", []), pytest.param("../keys", ["root/private"], id="control")]
)
def test_a_link_to_a_folder_above_a_job_sends_nothing(tmp_path, target, sent):
    job = make(make(tmp_path / "project") / "job")
    make(make(job.parent / "keys") / "private", text="secret")
    make(job / "main.py", text="")
    link(job / "root", target)
    listed = [os.path.relpath(it, job) for it in _native.list_files(str(job), [])]
    assert sorted(listed) == ["main.py", *sent]


@pytest.mark.parametrize("memory", ["size=3m", pytest.param("size=64m", id="control")])
def test_files_of_jobs_that_have_ended_make_way_in_a_full_nodes_memory(site, memory):
    add_full_node(site, memory)
    answers = []
    for number in range(3):
        site.write("home/job/model.py", f"def rate(): return {number}\n" + "#" * (1 << 20))
        driver = site.start("import model; report([run(os.getpid), run(model.rate, timeout=80)])")
        worker, answer = driver.read()
        answers.append(answer)
        driver.finish()
        assert site.watch(lambda worker=worker: not os.path.exists(f"/proc/{worker}"), 30)
    assert answers == [0, 1, 2], driver.output()[-500:]
