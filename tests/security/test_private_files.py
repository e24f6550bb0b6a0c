"""Another user reads neither a job's files nor the secret."""

import gzip
import os

import pytest
from cluster import program

from support.processes import command
from support.scenes.operators import MARK, comes_true, needs_root
from support.scenes.operators import closed_home as closed_home
from support.scenes.operators import indexes as indexes
from support.scenes.operators import office as office
from support.scenes.operators import temporary as temporary
from support.scenes.other_users import as_another_user
from support.trace import eventually

pytestmark = pytest.mark.trusts_local_users

# The history, submitted folders and saved runs are open to other users

READERS = {
    "tasks_output": "cat history/logs/*/*",
    "submitted_private_file": "tar xzOf history/runs/*/submission-*/folder.tar.gz .env",
    "saved_value": "cat history/runs/*/1-*/values/*",
    "written_private_file": "cat history/runs/*/submission-*/files/*/report.txt",
    "control_of_the_nodes_and_heads_folders": "grep -rah '' node head",
}


@needs_root
@pytest.mark.parametrize("what", READERS)
def test_another_user_cannot_read_a_jobs_output_code_or_values(office, what):
    (service := office.root / "srv").mkdir()
    office.head(f"--history={service}/history", f"--dir={service}/head")
    office.node(f"--dir={service}/node")
    office.write("project/.env", MARK).chmod(0o600)
    (office.root / "project").chmod(0o700)
    job = office.submit("project/risk.py", """
        import os, tenure
        tenure.init(resume=True)
        text = open(".env").read()
        tenure.get(tenure.checkpoint("position", tenure.remote(lambda it: print(it) or it).remote, text))
        os.write(os.open("report.txt", os.O_WRONLY | os.O_CREAT, 0o600), text.encode())
        raise SystemExit(3)
        """)  # fmt: skip
    assert command("wait", job).returncode == 3
    eventually(lambda: list(service.glob("history/logs/*/*.jsonl")), "the output to be saved")
    assert MARK.encode() not in as_another_user(service, READERS[what])


def files_that_have(text, folder):
    """As their owner finds them, who looks into the archives too."""
    files = {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}
    return [
        it.name
        for it, data in files.items()
        if text in (gzip.decompress(data) if it.suffix == ".gz" else data)
    ]


@needs_root
@pytest.mark.parametrize("folder", ["home", pytest.param("home/project", id="control")])
def test_submitting_a_script_from_the_home_folder_does_not_publish_the_secret(office, folder):
    del os.environ["TENURE_TOKEN"]
    (service := office.root / "srv").mkdir()
    (office.root / "home").chmod(0o700)
    office.head(f"--history={service}/history")
    office.node()
    secret = (office.root / "home/.config/tenure/token").read_bytes().strip()
    submitted = command("submit", str(office.write(f"{folder}/risk.py", f"raise SystemExit(3)  # {MARK}")))
    if submitted.returncode == 0:
        assert command("wait", submitted.stdout.strip()).returncode == 3
        assert "folder.tar.gz" in files_that_have(MARK.encode(), service)
    else:  # A refusal is right too, if it names the file.
        assert folder == "home" and ".config/tenure/token" in submitted.stderr, submitted.stderr
    assert files_that_have(secret, service) == []
    finder = "tar tzf history/runs/*/submission-*/folder.tar.gz | grep .config/tenure/token"
    assert not as_another_user(service, finder)


# An environment is unpacked where other users can read it


@needs_root
@pytest.mark.parametrize("when", ["during_the_build", "control_after_it"])
def test_another_user_cannot_read_a_jobs_packages(office, temporary, closed_home, indexes, when):
    index, _ = indexes
    index.publish("curves", f"MODEL = {MARK!r}")
    index.publish("slow", "")
    office.head()
    office.node()
    driver = office.run("""
        tenure.init(runtime_env={"uv": ["curves", "slow"]})
        print("resolved")
        pause()
        print("built", tenure.get(tenure.remote(abs).remote(-1)))
        time.sleep(100)
        """)
    driver.wait_for_output("resolved")
    if when == "during_the_build":
        index.may_answer.clear()
    office.go_on()
    if when != "during_the_build":
        driver.wait_for_output("built 1")
    assert not comes_true(lambda: as_another_user(temporary, f"grep -rsl {MARK} ."), 6)


@needs_root
@pytest.mark.parametrize("mode", [pytest.param(0o644, id="readable"), pytest.param(0o600, id="control")])
def test_a_token_that_others_can_read_is_refused(office, mode):
    """Neither a warning nor closing the file will do, since the secret may have been read by then."""
    office.write("home/.config/tenure/token", os.environ.pop("TENURE_TOKEN")).chmod(mode)
    is_readable = bool(as_another_user(office.root / "home", "test -r .config/tenure/token && echo yes"))
    assert is_readable == (mode == 0o644)
    head = office.start("head", program("tenure"), "head", f"--host={office.host}", "--port=0")
    eventually(lambda: head.process.poll() is not None or "is listening" in head.log.read_text(), "the head")
    log = head.log.read_text()
    if is_readable:
        assert "is listening" not in log, "the head has accepted the token"
        assert head.process.returncode > 0 and ".config/tenure/token" in log
    else:
        assert "is listening" in log
