"""The Helm chart, against a real API server with no kubelet. tests/pods.py runs it on real pods."""

import json
import os
import re
import subprocess

import pytest
from harness.sandbox import scratch

import tenure
from support import kubernetes, privileges
from support.kubernetes import DEPLOY, ETCD, get, install, run
from support.trace import eventually

EVERY_OPTION = {
    "image": "tenure:test",
    "heads": {"replicas": 3, "etcd": ETCD, "policy": (DEPLOY / "policy.toml").read_text()},
    "pools": {
        "main": {"cpus": 2.5, "args": ['--resources={"licence": 2}']},
        "pods": {"idleExit": 60, "cpus": 8, "memory": "32Gi", "gpus": 1, "nodeSelector": {"kind": "gpu"}},
    },
    "env": [{"name": "TENURE_SITE", "value": "london"}],
    "volumes": [{"name": "curves", "persistentVolumeClaim": {"claimName": "curves"}}],
    "volumeMounts": [{"name": "curves", "mountPath": "/curves"}],
}


def admit_pod_of(workload: dict) -> None:
    """The standard is enforced only on pods, and no controller runs here to make them."""
    pod = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "trial"}}
    pod["spec"] = workload["spec"]["template"]["spec"]
    run("kubectl", "create", "--dry-run=server", "--filename=-", input=json.dumps(pod))


def start_container_of(workload: dict) -> None:
    """Runs its command as a process, with its variables, and with folders that have the modes of its volumes."""
    pod, root = workload["spec"]["template"]["spec"], scratch() / workload["metadata"]["name"]
    (container,) = pod["containers"]
    volumes = {volume["name"]: volume for volume in pod["volumes"]}
    for mount in container["volumeMounts"]:
        volume, folder = volumes[mount["name"]], root / mount["mountPath"][1:]
        folder.mkdir(parents=True)
        if "emptyDir" in volume:
            folder.chmod(0o777)
        elif "configMap" in volume:
            for name, text in get("configmap", volume["configMap"]["name"])["data"].items():
                (folder / name).write_text(text)
        elif "secret" in volume:
            keys = {"token": os.environ["TENURE_TOKEN"], "metrics-token": os.environ["TENURE_TOKEN"][::-1]}
            for item in volume["secret"]["items"]:
                (folder / item["path"]).touch(volume["secret"]["defaultMode"])
                (folder / item["path"]).write_text(keys[item["key"]])
    variables = get("configmap", container["envFrom"][0]["configMapRef"]["name"])["data"]
    variables |= {"TENURE_ADDRESS": "127.0.0.1:7411", "TMPDIR": "/tmp", "TENURE_TOKEN": ""}
    words = [f"{name}={value}" for name, value in variables.items()]
    words += container["command"] + container.get("args", [])
    for top in ("/tmp", "/home/", "/etc/"):
        words = [word.replace(f"={top}", f"={root}{top}") for word in words]
    kubernetes.start("env", "--unset=XDG_CACHE_HOME", *words)


def install_and_run():
    kubernetes.start_api_server()
    install(EVERY_OPTION)
    pool = kubernetes.example_pool()
    os.environ.update(TENURE_POOL=pool["name"], TENURE_MACHINES="2")
    for expected in (0, 2):
        assert int(run("bash", "-eo", "pipefail", "-c", pool["count"])) == expected
        run("bash", "-eo", "pipefail", "-c", pool["start"])
    run("kubectl", "create", "--filename", DEPLOY / "driver.yaml")
    workloads = get("statefulsets,deployments,jobs")["items"]
    assert len(workloads) == 7
    for workload in workloads:
        admit_pod_of(workload)

    heads, nodes = workloads[:2]
    start_container_of(heads)
    start_container_of(nodes)
    eventually(lambda: "the head is listening" in (scratch() / "env.log").read_text(), "the head", 60)
    tenure.init("127.0.0.1:7411", account="rates")
    assert tenure.get(tenure.remote(resources={"licence": 1})(pow).remote(2, 5), timeout=60) == 32
    assert tenure.cluster_resources()["CPU"] == 2.5

    # This also shows that the standard is in force.
    install(EVERY_OPTION | {"hostNetwork": True})
    with pytest.raises(RuntimeError, match=r"violates PodSecurity.*hostNetwork"):
        admit_pod_of(get("deployment", "tenure-main"))


@pytest.mark.privileged
@pytest.mark.cores(2)
@pytest.mark.timeout(300)
def test_the_charts_pods_are_restricted_and_their_commands_make_a_cluster(sandboxed):
    lacking = kubernetes.missing("etcd", "kube-apiserver", "kubectl", "helm")
    privileges.require(not lacking, ", ".join(lacking))
    sandboxed(install_and_run, seconds=280)


@pytest.mark.parametrize(
    ("setting", "cause"),
    [
        ("image=", "Set image"),
        ("heads.replicas=3", "need heads.etcd"),
        ("heads.replicas=0", "needs heads.address"),
        ("heads.address=head1:7411", "needs heads.replicas: 0"),
        ("pools.main.idleExit=60", "either replicas or idleExit"),
        ("pools.main.cpus=500m", "cpus"),
        ("pools.main.memory=16GB", "memory"),
        ("pools.main.replica=3", "'?replica'? .*not allowed"),
    ],
)
def test_a_bad_value_is_refused_by_name(setting, cause):
    privileges.require(not kubernetes.missing("helm"), "helm")
    command = ["helm", "template", DEPLOY / "chart", "--set=image=tenure:test", f"--set={setting}"]
    ended = subprocess.run(command, env={"PATH": kubernetes.PROGRAMS}, capture_output=True, text=True)
    assert ended.returncode == 1 and re.search(cause, ended.stderr), ended.stderr
