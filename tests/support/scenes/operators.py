"""An operator's cluster and commands, and another user of its machine."""

import base64
import contextlib
import functools
import hashlib
import http.server
import json
import os
import tempfile
import textwrap
import threading
import time
import urllib.request
import zipfile

import pytest
from cluster import MIB, Machine, kill_all, program

from support.clusters import free_port, own_loopback
from support.processes import Program, command, kill_those_of_this_test
from support.scenes.other_users import shared_folder
from support.trace import eventually

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
MARK = "desk-7-" + "position"


class Office:
    """Heads and nodes with any flags, on a loopback address of this process's own."""

    def __init__(self, root):
        self.root, self.host, self.machines = root, own_loopback(), []
        self.ports = [free_port()]
        os.environ["TENURE_ADDRESS"] = f"{self.host}:{self.ports[0]}"

    def start(self, name, *argv):
        self.machines.append(Machine(name, list(map(str, argv)), self.root / f"{name}{len(self.machines)}"))
        return self.machines[-1]

    def head(self, *flags, number=0):
        port = self.ports[number]
        head = self.start("head", program("tenure"), "head", f"--host={self.host}", f"--port={port}", *flags)
        eventually(lambda: head.check_running() or "is listening" in head.log.read_text(), "the head")
        return head

    def node(self, *flags, cpus=1):
        flags = f"--host={self.host}", f"--cpus={cpus}", f"--store-memory={64 * MIB}", *flags
        node = self.start("node", program("tenure"), "node", *flags)
        eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
        return node

    def standbys(self, *flags):
        """Two heads, and the etcd of one member that they share."""
        self.etcd, peers = (f"http://{self.host}:{free_port()}" for _ in range(2))
        self.start(
            "etcd", "etcd", f"--data-dir={self.root}/etcd", f"--initial-cluster=default={peers}",
            f"--listen-client-urls={self.etcd}", f"--advertise-client-urls={self.etcd}",
            f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}",
        )  # fmt: skip
        eventually(lambda: self.ask_etcd(), "etcd")
        self.ports.append(free_port())
        os.environ["TENURE_ADDRESS"] = ",".join(f"{self.host}:{it}" for it in self.ports)
        return [self.head(f"--etcd={self.etcd}", *flags, number=it) for it in range(2)]

    def ask_etcd(self):
        body = json.dumps({"key": base64.b64encode(b"/tenure/leader").decode()}).encode()
        with contextlib.suppress(OSError), DIRECT.open(f"{self.etcd}/v3/kv/range", body, 5) as answer:
            return json.load(answer)

    def leader(self):
        term = base64.b64decode(self.ask_etcd()["kvs"][0]["value"]).decode()
        return self.ports.index(int(term.split()[0].rpartition(":")[2]))

    def write(self, path, text):
        (file := self.root / path).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(textwrap.dedent(text))
        return file

    def run(self, source, **environment):
        """Starts a driver, whose job is called job.py. Its `pause()` lasts until `go_on`."""
        prelude = f"import os, time, tenure\ndef pause():\n    while not os.path.exists('{self.root}/go'): time.sleep(0.05)\n"
        return Program.script(self.write("job/job.py", ""), prelude + textwrap.dedent(source), **environment)

    def go_on(self):
        (self.root / "go").touch()

    def submit(self, path, source, *flags, arguments=(), **environment):
        done = command("submit", *flags, str(self.write(path, source)), *arguments, **environment)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def drain(self, node):
        (id,) = (it["id"] for it in ask("status")["nodes"] if it["pid"] == node.process.pid)
        assert command("drain", id).returncode == 0

    def page(self, path):
        with DIRECT.open(ask("dashboard")["urls"][0] + path, timeout=30) as answer:
            return answer.read().decode()


def ask(*arguments):
    done = command(*arguments, "--json")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def states():
    return sorted(it["state"] for it in ask("jobs")["jobs"])


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return bool(outcome)


@pytest.fixture
def office(tmp_path, private_machine):
    umask = os.umask(0o022)
    office = Office(tmp_path)
    yield office
    os.umask(umask)
    kill_all(office.machines)
    for machine in office.machines:
        print(f"--- {machine.name}\n{machine.log.read_text()[-1000:]}")


@pytest.fixture
def temporary(office):
    """It stands for /tmp on a machine that has other users."""
    os.environ["TMPDIR"] = str(shared_folder(office.root / "temporary"))
    return office.root / "temporary"


@pytest.fixture
def closed_home(private_machine):
    """An ordinary home, so that the node has a private place for code."""
    with tempfile.TemporaryDirectory(dir="/var/lib", prefix="tenure-test-") as folder:
        os.environ["HOME"] = folder
        os.environ.pop("XDG_CACHE_HOME", None)
        yield
        kill_those_of_this_test(patience_s=10)  # A node may still be writing there.


class Index:
    """Serves wheels on loopback. The download of the package `slow` waits for `may_answer`."""

    def __init__(self, folder):
        self.folder, self.may_answer = folder, threading.Event()
        may_answer = self.may_answer
        may_answer.set()

        class Handler(http.server.SimpleHTTPRequestHandler):
            def do_GET(self):
                if "/slow-" in self.path:
                    may_answer.wait(60)
                super().do_GET()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(Handler, directory=folder)
        )
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def publish(self, name, source):
        (wheel := self.folder / name / f"{name}-1.0-py3-none-any.whl").parent.mkdir(parents=True)
        info = f"{name}-1.0.dist-info"
        files = {
            f"{name}/__init__.py": source,
            f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n",
            f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        }
        with zipfile.ZipFile(wheel, "w") as archive:
            for path, text in files.items():
                archive.writestr(path, text)
            archive.writestr(f"{info}/RECORD", "".join(f"{it},,\n" for it in [*files, f"{info}/RECORD"]))
        digest = hashlib.sha256(wheel.read_bytes()).hexdigest()
        (wheel.parent / "index.html").write_text(f'<a href="{wheel.name}#sha256={digest}">{wheel.name}</a>')


@pytest.fixture
def indexes(office):
    """The firm's, which every process is told to use, and a second one."""
    own, other = Index(office.root / "own-index"), Index(office.root / "other-index")
    for name in [it for it in os.environ if it.startswith("UV_")]:
        del os.environ[name]
    os.environ.update(UV_DEFAULT_INDEX=own.url, NO_PROXY="127.0.0.1")
    yield own, other
    for index in own, other:
        index.may_answer.set()
        index.server.shutdown()
        index.server.server_close()
