"""A real Kubernetes API server, and the chart on it. Use it only in a sandbox, which has its own network."""

import json
import os
import secrets
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

from harness.sandbox import scratch

from support.trace import eventually

ROOT = Path(__file__).parents[2]
DEPLOY = ROOT / "deploy"
PROGRAMS = os.pathsep.join(
    [str(ROOT / "target/kubernetes/bin"), os.path.dirname(sys.executable), os.environ["PATH"]]
)
"""CI installs conda-forge's builds in the first of these folders, and the second has the `tenure` command."""
HOST = "10.9.0.1"
ETCD = f"http://{HOST}:2379"


def missing(*programs: str) -> list[str]:
    return [program for program in programs if not shutil.which(program, path=PROGRAMS)]


def run(*command: object, input: str | None = None) -> str:
    """Returns the command's output, or raises with its errors."""
    ended = subprocess.run(list(map(str, command)), input=input, capture_output=True, text=True)
    if ended.returncode:
        raise RuntimeError(f"{ended.stderr}{ended.stdout} (from {command})")
    return ended.stdout


def start(*command: object) -> subprocess.Popen:
    """The process ends with the sandbox, and its log is in the sandbox's folder."""
    with open(scratch() / f"{Path(str(command[0])).name}.log", "ab") as log:
        return subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def start_api_server() -> None:
    """Afterwards kubectl and helm use a namespace that enforces the "restricted" standard, and has the Secret."""
    assert [link["ifname"] for link in json.loads(run("ip", "--json", "link"))] == ["lo"], "not in a sandbox"
    os.chdir(scratch())
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(PATH=PROGRAMS, KUBECONFIG=str(scratch() / "kubeconfig"))
    run("sh", "-ec", f"ip link add site type bridge; ip address add {HOST}/24 dev site; ip link set site up")
    run("openssl", "genrsa", "-out", "accounts.key", 2048)
    Path("tokens.csv").write_text(f"{(token := secrets.token_hex(16))},admin,admin,system:masters\n")
    server = {"server": f"https://{HOST}:6443", "certificate-authority": f"{scratch()}/certs/apiserver.crt"}
    configuration = {
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": [{"name": "test", "cluster": server}],
        "users": [{"name": "test", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "risk"}}],
        "current-context": "test",
    }
    Path("kubeconfig").write_text(json.dumps(configuration))
    start("etcd", f"--listen-client-urls={ETCD}", f"--advertise-client-urls={ETCD}")
    start(
        "kube-apiserver",
        *(f"--etcd-servers={ETCD}", f"--advertise-address={HOST}", "--service-cluster-ip-range=10.96.0.0/24"),
        *("--cert-dir=certs", "--token-auth-file=tokens.csv", "--authorization-mode=RBAC"),
        *("--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key"),
        *("--service-account-issuer=test", "--kubelet-preferred-address-types=InternalIP"),
    )
    ask = ["kubectl", "get", "--raw=/readyz"]
    eventually(lambda: subprocess.run(ask, capture_output=True).returncode == 0, "the API server", 120)
    run("kubectl", "create", "namespace", "risk")
    run("kubectl", "label", "namespace", "risk", "pod-security.kubernetes.io/enforce=restricted")
    run("kubectl", "create", "serviceaccount", "default")
    keys = [f"--from-literal={key}={secrets.token_hex(32)}" for key in ("token", "metrics-token")]
    run("kubectl", "create", "secret", "generic", "tenure", *keys)


def install(values: dict, release: str = "tenure") -> None:
    run("helm", "upgrade", "--install", release, DEPLOY / "chart", "--values=-", input=json.dumps(values))


def get(*arguments: str) -> dict:
    return json.loads(run("kubectl", "get", *arguments, "--output=json"))


def example_pool() -> dict:
    """The pool of pods in deploy/pools.toml."""
    return tomllib.loads((DEPLOY / "pools.toml").read_text())["pool"][-1]
