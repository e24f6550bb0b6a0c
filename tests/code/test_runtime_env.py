"""`init(runtime_env=...)`: a working directory, modules and variables for one job's workers."""

import importlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import tenure
from support.processes import is_running
from support.tasks import digest, get, lend, noise
from support.trace import eventually
from tenure.exceptions import TaskCancelledError


@tenure.remote
def files_here() -> set[str]:
    return {str(path) for path in Path().rglob("*") if path.is_file() and path.suffix != ".pyc"}


@tenure.remote
def answer_of(module: str):
    return importlib.import_module(module).ANSWER


def test_a_working_dir_is_sent_as_it_was_at_init_without_what_is_ignored(cluster, project):
    cluster.add_node()
    sent = {
        ".gitignore": "*.log\n/build/\n!keep.log",
        "keep.log": "",
        "conf/.gitignore": "local.*",
        "conf/a.ini": "",
    }
    left = ["run.log", "build/out", "conf/local.ini", "data/big.csv", ".git/HEAD", "env/pyvenv.cfg"]
    project.write(sent | dict.fromkeys(left, ""))
    tenure.init(cluster.address, runtime_env={"working_dir": project.folder, "excludes": ["/data/"]})
    project.erase()
    assert get(files_here.remote()) == set(sent)
    assert get(tenure.remote(lambda: tenure.get(files_here.remote())).remote()) == set(sent)


def test_a_working_dir_is_on_the_path_of_tasks_and_their_subprocesses(cluster, project):
    cluster.add_node()
    project.write({"top.py": "ANSWER = 1", "src/inner.py": "ANSWER = 2", "run.sh": "#!/bin/sh\necho 3"})
    (project.folder / "run.sh").chmod(0o755)
    sys.path.insert(0, str(project.folder / "src"))
    tenure.init(cluster.address, runtime_env={"working_dir": str(project.folder)})
    project.erase()
    output_of = tenure.remote(subprocess.check_output)
    assert get([answer_of.remote("top"), answer_of.remote("inner")]) == [1, 2]
    assert get(output_of.remote(["./run.sh"])) == b"3\n"
    assert get(output_of.remote([sys.executable, "-c", "import top; print(top.ANSWER)"], cwd="/")) == b"1\n"


def test_an_excluded_module_stays_behind_even_if_the_driver_imports_it(project):
    project.load("passwords", {"passwords.py": "ANSWER = 'hunter2'"})
    tenure.init(num_cpus=1, runtime_env={"working_dir": project.folder, "excludes": ["passwords.py"]})
    with pytest.raises(ModuleNotFoundError):
        get(answer_of.remote("passwords"))


def test_py_modules_takes_folders_files_modules_and_wheels(cluster, project):
    cluster.add_node()
    paths = [
        "a/folder/__init__.py",
        "b/file.py",
        "c/wheeled/__init__.py",
        "site-packages/imported/__init__.py",
    ]
    project.write({path: f"ANSWER = {index}" for index, path in enumerate(paths)})
    archive = Path(shutil.make_archive(project.folder / "wheeled", "zip", project.folder / "c"))
    sys.path.insert(0, str(project.folder / "site-packages"))
    modules = [project.folder / "a/folder", str(project.folder / "b/file.py")]
    modules += [archive.rename(archive.with_suffix(".whl")), importlib.import_module("imported")]
    tenure.init(cluster.address, runtime_env={"py_modules": modules})
    project.erase()
    assert get([answer_of.remote(name) for name in ("folder", "file", "wheeled", "imported")]) == [0, 1, 2, 3]


def test_a_zip_file_can_be_the_working_dir(project, tmp_path):
    project.write({"conf/a.ini": ""})
    tenure.init(
        num_cpus=1, runtime_env={"working_dir": shutil.make_archive(tmp_path / "a", "zip", project.folder)}
    )
    assert get(files_here.remote()) == {"conf/a.ini"}


def test_variables_are_set_before_the_interpreter_and_its_libraries_start():
    variables = {"PYTHONOPTIMIZE": "1", "NUMPY_MADVISE_HUGEPAGE": "0", "PATH": "/desk/bin:${PATH}"}
    tenure.init(num_cpus=1, runtime_env={"env_vars": variables})

    def seen():
        import numpy as np

        return sys.flags.optimize, np._core.multiarray._get_madvise_hugepage(), os.environ["PATH"]

    assert get(tenure.remote(seen).remote()) == (1, False, f"/desk/bin:{os.environ['PATH']}")


def test_a_worker_that_restarted_for_its_variables_is_like_any_other(trace):
    tenure.init(num_cpus=1, runtime_env={"env_vars": {"DESK": "rates"}})
    double, large = tenure.remote(lambda data: (os.getpid(), data * 2)), tenure.put(bytes(1 << 20))

    @tenure.remote
    def tidy():
        try:
            trace.stop_at("gate")
        except KeyboardInterrupt:
            trace.note("interrupted")
            raise

    first, (_, lent) = get([double.remote(large), lend.remote(1)])
    waiting = tidy.remote()
    worker = trace.wait_for("gate").pid
    assert first == (worker, bytes(2 << 20))
    tenure.cancel(waiting)
    with pytest.raises(TaskCancelledError):
        get(waiting)
    assert trace.wait_for("interrupted").pid == worker
    assert get(double.remote(large))[1] == bytes(2 << 20)
    assert digest(get(lent)) == digest(noise(1))  # It would be lost if the worker had died of its interrupt.
    assert is_running(worker)
    del lent
    eventually(lambda: not is_running(worker), "the worker to retire")


@pytest.mark.parametrize(
    ("runtime_env", "message"),
    [
        ({"working_dir": "/no/such/folder"}, "does not exist"),
        ({"working_dir": "s3://bucket/code.zip"}, "no URIs"),
        ({"working_dir": __file__}, "a folder or a .zip"),
        ({"py_modules": "pricing"}, "must be a list"),
        ({"workingdir": "."}, "The fields are: .*working_dir"),
    ],
)
def test_a_mistake_is_an_error_at_init(runtime_env, message):
    with pytest.raises((TypeError, ValueError), match=message):
        tenure.init(num_cpus=1, runtime_env=runtime_env)
    assert not tenure.is_initialized()


def test_a_working_dir_that_is_too_large_names_its_largest_file(project):
    project.write({"main.py": "", "history.csv": ""})
    os.truncate(project.folder / "history.csv", 501 << 20)
    with pytest.raises(ValueError, match=r"history\.csv.*excludes"):
        tenure.init(num_cpus=1, runtime_env={"working_dir": project.folder})


@pytest.mark.parametrize("name", ["HOME", "TENURE_TOKEN", "TENURE_ADDRESS"])
def test_a_task_can_ask_about_its_cluster_whatever_its_variables_say(tmp_path, name):
    @tenure.remote
    def ask():
        return len(tenure.nodes()), os.environ.get("TENURE_TOKEN")

    del os.environ["TENURE_TOKEN"]
    variables = {name: str(tmp_path / "elsewhere")}
    tenure.init(num_cpus=1, runtime_env={"env_vars": variables})
    assert get(ask.remote()) == (1, variables.get("TENURE_TOKEN"))
    assert not (tmp_path / "elsewhere").exists()
