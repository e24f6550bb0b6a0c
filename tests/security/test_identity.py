"""With certificates, people have true names, act only on their own jobs, and can be revoked. Tasks get no key."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

import tenure
from support.processes import command, is_running
from support.scenes.certified import (
    ACCOUNTS,
    POLICY,
    certified,
    ends_with_no_repeat,
    goes_on,
    must,
    steady,
    wait_for_line,
)
from support.trace import eventually

REVOCATION_LIMIT_S = 10


@pytest.fixture
def bare(tmp_path, script, trace):
    """It has an authority, and nothing runs yet."""
    with certified(tmp_path / "cluster", script, trace) as cluster:
        yield cluster


@pytest.fixture
def firm(bare):
    bare.start_head()
    bare.add_node()
    return bare


def pid_of(trace, event: str) -> int:
    trace.wait_for(event)
    return int((trace.folder / f"{event}.notes").read_text().split()[1])


def past(firm, name: str) -> dict:
    def jobs() -> list[dict]:
        return json.loads(firm.say("olga", "jobs", "--past", "--json", f"--job={name}"))["jobs"]

    return eventually(jobs, "the job's end")[0]


def refused(done: subprocess.CompletedProcess, why: str) -> bool:
    return done.returncode == 1 and why in done.stderr


def test_a_driver_cannot_use_an_account_by_giving_another_users_name(firm):
    posing = firm.job("ada", "", {"TENURE_USER": "riskbatch"}, account="production")
    assert posing.exit_code() == 1 and "has the certificate of ada" in posing.stderr
    as_login = firm.job("ada", "", {"LOGNAME": "riskbatch", "USER": "riskbatch"}, account="production")
    assert as_login.exit_code() == 1 and 'does not list "ada"' in as_login.stderr
    firm.job(
        "riskbatch", "tenure.get(tenure.remote(int).remote())", account="production", name="real"
    ).succeed()
    assert past(firm, "real").items() >= {"user": "riskbatch", "account": "production"}.items()


def test_a_user_kills_only_their_own_jobs_and_only_an_admin_drains(firm, trace):
    jobs = [firm.job("ada", f"tenure.get(held.remote({name!r}))", name=name) for name in ("one", "two")]
    trace.wait_for("one"), trace.wait_for("two")
    assert refused(firm.run("bob", "kill", "one", TENURE_USER="ada"), "only its own user or an admin")
    assert refused(firm.run("ada", "drain", os.uname().nodename), "only an admin")
    assert refused(firm.run("ada", "release", "desk", "--namespace=rates"), "only an admin")
    for job, name, killer in zip(jobs, ["one", "two"], ["ada", "olga"], strict=True):
        firm.say(killer, "kill", name)
        assert job.exit_code() == 1 and f"killed by {killer}, with" in job.stderr
    firm.say("olga", "drain", os.uname().nodename)


def test_a_certificate_serves_only_its_own_role(firm):
    assert refused(firm.run("ada", "node"), "needs the certificate of a node")
    assert refused(firm.run("ada", "head", "--port=0"), "needs the certificate of a head")
    driver = firm.job("head/h", "")
    assert driver.exit_code() == 1 and "needs the certificate of a user" in driver.stderr


def test_a_revoked_users_jobs_end_and_anothers_repeats_nothing(firm, trace):
    firm.add_node("other")
    bobs, adas = (
        firm.job("bob", steady(trace)),
        firm.job("ada", "tenure.get(held.remote('task'))", name="adas"),
    )
    submitted = firm.submit("ada", "script", "tenure.shutdown(); hold('script')")
    task, script = pid_of(trace, "task"), pid_of(trace, "script")
    goes_on(trace)
    began = time.monotonic()
    firm.revoke("ada")
    eventually(lambda: not (is_running(task) or is_running(script)), "her processes to end")
    assert time.monotonic() - began < REVOCATION_LIMIT_S
    assert adas.exit_code() == 1 and "revoked" in adas.stderr
    assert "has revoked the certificate of ada" in past(firm, "adas")["reason"]
    assert "has revoked the certificate of ada" in firm.run("bob", "wait", submitted).stderr
    assert refused(firm.run("ada", "status"), "has revoked this process's certificate")
    ends_with_no_repeat(bobs, trace)
    firm.revoke()
    firm.job("ada", "tenure.get(tenure.remote(int).remote())").succeed()


def test_a_user_who_is_revoked_while_the_head_is_down_loses_their_job(firm, trace):
    job = firm.job("ada", "tenure.get(held.remote('task'))")
    task = pid_of(trace, "task")
    firm.head.kill()
    firm.policy.write_text(f"revoked = ['ada']\n{POLICY}")
    firm.head.start()
    assert job.exit_code() == 1 and "revoked" in job.stderr
    eventually(lambda: not is_running(task), "her task to end")


def test_a_job_is_killed_once_its_user_is_taken_off_its_account(firm, trace):
    job = firm.job("riskbatch", "tenure.get(held.remote('task'))", account="production")
    trace.wait_for("task")
    firm.rewrite(POLICY.replace("riskbatch", "somebody"))
    assert job.exit_code() == 1 and "does not list riskbatch for the account production" in job.stderr


def test_one_certificate_or_one_node_can_be_revoked(firm, trace):
    serial, lost = firm.issue("user/ada"), firm.folder / "lost.pem"
    shutil.copy(firm.files["user/ada"], lost)
    thiefs = firm.job("ada", "tenure.get(held.remote('thief'))", {"TENURE_IDENTITY": str(lost)})
    trace.wait_for("thief")
    firm.issue("user/ada")
    own = firm.job("ada", steady(trace))
    goes_on(trace)
    idle = firm.add_node("idle", cpus=0)
    firm.revoke(serial, "node/idle")
    assert thiefs.exit_code() == 1 and "revoked" in thiefs.stderr
    assert idle.process.wait(60) == 1 and "has revoked this process's" in idle.log.read_text()
    ends_with_no_repeat(own, trace)


def test_a_submitted_script_runs_in_its_submitters_name_and_only_they_kill_it(firm, trace):
    firm.add_node("standby")
    job = firm.submit("riskbatch", "nightly", "tenure.get(held.remote('task'))", account="production")
    trace.wait_for("task")
    assert "riskbatch" in firm.say("ada", "jobs")
    assert refused(firm.run("ada", "kill", "nightly"), "only its own user or an admin")
    script = str(firm.folder / "nightly/main.py")
    assert refused(firm.run("ada", "submit", script, TENURE_USER="riskbatch"), "and this is user/ada")
    assert 'does not list "ada"' in firm.say("ada", "logs", "-f", firm.say("ada", "submit", script).strip())
    trace.open("task")
    firm.say("ada", "wait", job)
    job = firm.submit("ada", "idle", "tenure.shutdown(); hold('script')")
    trace.wait_for("script")
    assert refused(firm.run("bob", "kill", "idle"), "is in the name of ada")
    firm.say("olga", "kill", "idle")
    assert "was killed by olga" in firm.run("ada", "wait", job).stderr


def test_a_submitted_script_is_launched_again_in_the_same_name(firm, trace):
    nodes = {it.name: it for it in [firm.machines[1], firm.add_node("other")]}
    job = firm.submit("riskbatch", "nightly", "hold('script')", account="production")
    trace.wait_for("script")
    nodes[(trace.folder / "script.notes").read_text().split()[0]].kill()
    trace.open("script")
    firm.say("riskbatch", "wait", job)
    assert trace.count("script") == 2


def test_a_task_may_look_at_the_cluster_and_may_not_change_it(firm):
    firm.job(
        "olga",
        """
        def run(*arguments):
            done = subprocess.run([sys.executable, *arguments], capture_output=True, text=True)
            return done.returncode, done.stderr

        @tenure.remote
        def task():
            assert len(tenure.nodes()) == 1 and run("-m", "tenure", "jobs") == (0, "")
            os.makedirs(folder := os.path.expanduser("~/job"))
            open(f"{folder}/main.py", "w").close()
            for words in ["kill", "own"], ["drain", os.uname().nodename], ["submit", f"{folder}/main.py"]:
                assert "may not change it" in run("-m", "tenure", *words)[1], run("-m", "tenure", *words)
            assert "tasks get no key" in run("-m", "tenure", "node")[1]
            assert "tasks get no key" in run("-c", "import tenure; tenure.init()")[1]

        tenure.get(task.remote())
        """,
        name="own",
    ).succeed()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_a_task_cannot_read_its_nodes_key(bare):
    """Root with no capabilities stands for the node's user, since another may not be able to read this Python."""
    bare.start_head()
    bare.files["node/n"] = key = bare.folder / "node.pem"
    bare.issue("node/n")
    assert refused(bare.run("node/n", "node"), "could read the node's key")
    os.chown(key, 54321, 54321)
    no_powers = "setpriv", "--bounding-set=-all", "--inh-caps=-all", "--securebits=+noroot"
    node = bare.add_node(prefix=no_powers)
    places = [str(key), *(f"/proc/{node.process.pid}/{it}" for it in ("mem", "environ", "fd/0"))]
    line = key.read_text().splitlines()[1]
    bare.job(
        "ada",
        f"""
        import contextlib, glob, stat

        @tenure.remote
        def search(places):
            opened, held = [], str(os.environ).encode()
            for path in places:
                with contextlib.suppress(PermissionError), open(path, "rb"):
                    opened.append(path)
            for path in glob.glob("/proc/self/fd/*"):
                with contextlib.suppress(OSError):
                    if stat.S_ISREG(os.stat(path).st_mode):
                        held += os.pread(int(os.path.basename(path)), 4096, 0)
            return opened, held

        opened, held = tenure.get(search.remote({places!r}))
        assert opened == [] and {line!r}.encode() not in held, opened
        """,
    ).succeed()


def test_the_authority_is_replaced_under_a_job(firm, trace):
    firm.add_node("other")
    job, old_ada = firm.job("ada", steady(trace)), firm.folder / "old.pem"
    shutil.copy(firm.files["user/ada"], old_ada)
    shutil.copy(firm.authority, both := firm.folder / "both.pem")
    firm.issuer, certificate = firm.new_authority("next")
    both.write_text(both.read_text() + certificate)

    def wait_for_new_keys(count: int) -> None:
        for machine in firm.machines:
            wait_for_line(machine, "new keys are in use", count)
        time.sleep(1)  # The driver has no log, and reads its files as often.
        goes_on(trace)

    goes_on(trace)
    firm.authority.write_text(both.read_text())
    wait_for_new_keys(1)
    for holder in sorted(firm.files, reverse=True):
        firm.issue(holder)
    wait_for_new_keys(2)
    firm.authority.write_text(certificate)
    wait_for_new_keys(3)
    stale = firm.run("ada", "status", TENURE_IDENTITY=str(old_ada), TENURE_AUTHORITY=str(both))
    assert refused(stale, "it refuses this process's certificate")
    ends_with_no_repeat(job, trace)


def test_a_job_ends_when_its_certificate_expires(firm, trace):
    firm.issue("user/ada", f"--days={15 / 86_400}")
    job = firm.job("ada", "tenure.get(held.remote('task'))")
    assert job.exit_code() == 1 and "certificate has expired" in job.stderr
    assert refused(firm.run("ada", "status"), "its certificate has expired")


def test_a_bad_file_is_named_and_leaves_the_cluster_as_it_was(firm, trace):
    job = firm.job("ada", steady(trace))
    firm.rewrite(ACCOUNTS + "revoked = ['ada']", "must come before the first account")
    own = firm.files["head/h"].read_text()
    key = own[: own.index("-----BEGIN CERT")]
    adas = firm.files["user/ada"].read_text()
    for text, why in [
        (key, "it has no certificate"),
        (key + adas[adas.index("-----BEGIN CERT") :], "does not belong to its first certificate"),
        (adas, "this process runs as head/h"),
    ]:
        firm.files["head/h"].write_text(text)
        wait_for_line(firm.head, why)
    ends_with_no_repeat(job, trace)


def test_a_caller_with_the_wrong_files_is_told_which(firm, cluster):
    other, certificate = firm.new_authority("other", cluster="trading")
    must("cert", "issue", "user/ada", stranger := firm.folder / "stranger.pem", f"--issuer={other}")
    (both := firm.folder / "both.pem").write_text(firm.authority.read_text() + certificate)
    for variables, why in [
        ({"TENURE_IDENTITY": stranger}, "its certificate was not signed by an authority in TENURE_AUTHORITY"),
        (
            {"TENURE_IDENTITY": stranger, "TENURE_AUTHORITY": both},
            "is of the cluster risk, and not of trading",
        ),
        ({"TENURE_IDENTITY": firm.issuer}, "must have one URI of the form"),
        ({"TENURE_AUTHORITY": firm.issuer}, "it has a private key"),
        ({"TENURE_AUTHORITY": ""}, "only one is set"),
        ({"TENURE_AUTHORITY": "", "TENURE_IDENTITY": ""}, "one end has certificates and the other a secret"),
        ({"TENURE_ADDRESS": cluster.address}, "one end has certificates and the other a secret"),
    ]:
        done = firm.run("ada", "status", **{name: str(value) for name, value in variables.items()})
        assert refused(done, why), (variables, done.stderr)
    assert refused(command("head", "--port=0", f"--policy={firm.policy}"), "need certificates")
    assert refused(
        command("cert", "issue", "user/bob", str(other), f"--issuer={other}"), "is not an identity of"
    )


@pytest.mark.parametrize(
    "kind", [["rsa:2048"], ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"]], ids=["rsa", "ec"]
)
def test_a_sites_own_authority_serves_with_an_intermediate_and_keys_in_older_encodings(bare, kind):
    def make(name: str, issuer: str | None, extension: str) -> Path:
        stem, ca = bare.folder / name, bare.folder / str(issuer)
        signing = ["-CA", f"{ca}.crt", "-CAkey", f"{ca}.key"] if issuer else []
        is_authority = str(extension.startswith("keyUsage")).upper()
        extensions = ["-addext", extension, "-addext", f"basicConstraints=CA:{is_authority}"]
        request = [
            "req",
            "-x509",
            "-nodes",
            "-newkey",
            *kind,
            "-subj",
            f"/O=Firm/CN={name}",
            *extensions,
            *signing,
        ]
        subprocess.run(["openssl", *request, "-keyout", f"{stem}.key", "-out", f"{stem}.crt"], check=True)
        return stem

    shutil.copy(f"{make('root', None, 'keyUsage=keyCertSign')}.crt", bare.authority)
    middle = Path(f"{make('middle', 'root', 'keyUsage=keyCertSign')}.crt").read_text()
    for holder in ("head/h", "node/n", "user/ada"):
        bare.issue(holder)
        stem = make(holder[:4], "middle", f"subjectAltName=URI:tenure://risk/{holder}")
        key = subprocess.check_output(["openssl", "pkey", "-traditional", "-in", f"{stem}.key"], text=True)
        bare.files[holder].write_text(Path(f"{stem}.crt").read_text() + middle + key)
    bare.start_head()
    bare.add_node()
    bare.say(
        "ada", "wait", bare.submit("ada", "job", "assert tenure.get(tenure.remote(tenure.nodes).remote())")
    )


def test_a_users_key_does_not_travel_in_a_folder(bare, tmp_path):
    os.environ.update(bare.variables("ada") | {"TENURE_ADDRESS": ""})
    (folder := tmp_path / "project").mkdir()
    shutil.copy(bare.files["user/ada"], folder)
    (folder / "notes.txt").write_text("mine:\n" + bare.files["user/ada"].read_text())
    with pytest.raises(ValueError, match=r"notes\.txt has the cluster's secret or your key"):
        tenure.init(num_cpus=1, runtime_env={"working_dir": folder})
    (folder / "notes.txt").write_text("nothing")
    tenure.init(num_cpus=1, runtime_env={"working_dir": folder})
    assert tenure.get(tenure.remote(lambda: os.listdir()).remote()) == ["notes.txt"]
