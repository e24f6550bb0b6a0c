"""Runs deploy/Containerfile and the chart on real pods, whose kubelet is in QEMU. Run it with `make test-pods`.

    run.py WHEEL KERNEL

It needs root, and these:

- from conda-forge, on PATH or in target/kubernetes: kubernetes-server, kubernetes-node, kubernetes-client,
  kubernetes-helm and coredns;
- from Debian: etcd-server, qemu-system-x86, buildah, containerd, runc, containernetworking-plugins, busybox-static,
  cpio, kmod and python3-venv;
- in the folder KERNEL, the package that Debian's linux-image-amd64 depends on, unpacked with `dpkg -x`.

The cluster has a network and processes of its own, which all end with the test. Set ACCEPTANCE_KEEP to keep its logs.
"""

import json
import os
import socket
import sys
import tempfile
import time
from pathlib import Path

from harness import sandbox

from support import kubernetes
from support.kubernetes import DEPLOY, ETCD, HOST, get, install, run, start

HERE = Path(__file__).resolve().parent
IMAGE = "localhost/tenure:test"
VALUES = {
    "image": IMAGE,
    "heads": {"replicas": 2, "etcd": ETCD, "cpus": 0.1, "memory": "256Mi", "policy": "[accounts.default]"},
    "pools": {
        "main": {"replicas": 2, "cpus": 1, "memory": "1Gi"},
        "greedy": {"replicas": 0, "cpus": 0.1, "memory": "1Gi"},
        "pods": {"idleExit": 15, "cpus": 0.1, "memory": "512Mi"},
    },
}


def wait_for(condition, what):
    """Emulation makes everything about twenty times slower."""
    deadline = time.monotonic() + 600
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"waited ten minutes for {what}"
        time.sleep(1)
    return outcome


def start_cluster(wheels, kernel):
    kubernetes.start_api_server()
    run("bash", HERE / "image.sh", wheels)
    start("bash", HERE / "machine.sh", kernel)
    alone = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
    start("kube-scheduler", *alone)
    start(
        "kube-controller-manager", *alone, "--node-monitor-grace-period=5m", "--flex-volume-plugin-dir=flex"
    )
    Path("Corefile").write_text(
        f". {{\nbind {HOST}\nkubernetes cluster.local {{\nkubeconfig kubeconfig test\n}}\n}}"
    )
    start("coredns")
    wait_for(lambda: " Ready " in run("kubectl", "get", "nodes"), "the kubelet")
    run("kubectl", "create", "configmap", "nightly", "--from-file", HERE / "nightly.py")


def pods(selector):
    return get("pods", f"--selector={selector}")["items"]


def start_driver(*arguments):
    """Returns its pod's name."""
    job = json.loads(run("kubectl", "create", "--dry-run=client", "-o=json", "-f", DEPLOY / "driver.yaml"))
    job["spec"]["template"]["spec"]["containers"][0].update(image=IMAGE, args=arguments, resources={})
    name = run("kubectl", "create", "-o=jsonpath={.metadata.name}", "-f-", input=json.dumps(job))
    return wait_for(lambda: pods(f"job-name={name}"), "the driver's pod")[0]["metadata"]["name"]


def finish(driver):
    wait_for(lambda: get("pod", driver)["status"]["phase"] in ("Succeeded", "Failed"), "the driver's end")
    output = run("kubectl", "logs", driver)
    assert get("pod", driver)["status"]["phase"] == "Succeeded", f"the driver failed: {output[-150:]}"
    return output.strip()


def roll_out(*workloads):
    for workload in workloads:
        run("kubectl", "rollout", "status", "--timeout=10m", workload)


def a_job_runs_on_restricted_pods():
    install(VALUES)
    roll_out("statefulset/tenure-head", "deployment/tenure-main")
    finish(start_driver("first_job"))


def a_restart_of_every_pod_repeats_nothing():
    driver = start_driver("steady")
    wait_for(lambda: get("pod", driver)["status"]["phase"] != "Pending", "the driver")
    wait_for(lambda: "under way" in run("kubectl", "logs", driver), "the first results")
    old = [pod["metadata"]["uid"] for pod in pods("app.kubernetes.io/name=tenure")]
    for workload in ("deployment/tenure-main", "statefulset/tenure-head"):
        run("kubectl", "rollout", "restart", workload)
        roll_out(workload)
    wait_for(lambda: all(pod["metadata"]["uid"] not in old for pod in get("pods")["items"]), "the drains")
    with socket.create_connection((get("pod", driver)["status"]["podIP"], 7000)) as connection:
        connection.sendall(b"stop\n")
    return finish(driver)


def the_scaler_starts_a_pod_which_leaves_when_idle():
    pools = (DEPLOY / "pools.toml").read_text()
    Path("pools.toml").write_text(pools[pools.rindex("[[pool]]") :].replace("cpus = 8", "cpus = 0.1"))
    # The scaler needs kubectl, which the image lacks, and the build that the image has.
    run(sys.executable, "-m", "venv", "scaler")
    run("scaler/bin/pip", "install", "--no-index", *Path(os.environ["WHEELS"]).iterdir())
    heads = ",".join(f"{pod['status']['podIP']}:7411" for pod in pods("app.kubernetes.io/component=head"))
    token = run("kubectl", "get", "secret", "tenure", "--template={{base64decode .data.token}}")
    scaler = start(
        "env", f"TENURE_TOKEN={token}", "scaler/bin/tenure", "scale", "pools.toml", f"--address={heads}"
    )
    finish(start_driver("scaled"))
    wait_for(
        lambda: [pod["status"]["phase"] for pod in pods("tenure-pool=pods")] == ["Succeeded"], "its exit"
    )
    # A Job is marked complete a moment after its pod.
    count = ["env", "TENURE_POOL=pods", "bash", "-ec", kubernetes.example_pool()["count"]]
    wait_for(lambda: int(run(*count)) == 0, "the pool to count no machine")
    scaler.terminate()


def greedy_tasks_fail_and_their_pod_lives():
    run("kubectl", "scale", "deployment/tenure-greedy", "--replicas=1")
    for count in ("1", "5"):
        finish(start_driver("greedy", count))
        (pod,) = pods("tenure-pool=greedy")
        assert pod["status"]["containerStatuses"][0]["restartCount"] == 0, f"{count} tasks got it killed"


STEPS = [
    a_job_runs_on_restricted_pods,
    a_restart_of_every_pod_repeats_nothing,
    the_scaler_starts_a_pod_which_leaves_when_idle,
    greedy_tasks_fail_and_their_pod_lives,
]


def play(kernel):
    start_cluster(os.environ["WHEELS"], kernel)
    return "\n".join(f"{step.__name__}: {step() or 'passed'}" for step in STEPS)


if __name__ == "__main__":
    wheel, kernel = (str(Path(argument).resolve()) for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as wheels:
        run(sys.executable, "-m", "pip", "download", "--dest", wheels, wheel)
        os.environ.update(WHEELS=wheels, PYTHONPATH=os.pathsep.join([str(HERE), str(HERE.parent)]))
        passed, detail = sandbox.run("run:play", [kernel], "tenure", 3600)
    print(detail)
    sys.exit(not passed)
