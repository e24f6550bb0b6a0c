"""A driver that nodes cannot connect to works through a relay, or says what to open."""

import re
import shutil
import textwrap

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")

REFUSALS = ["drop", "reject", "reject with tcp reset"]

# The head and the driver share a machine, 10.9.0.1. The node has one of its own, 10.9.0.2.
TWO_MACHINES = """
import subprocess, sys

def shell(command):
    subprocess.run(command, shell=True, check=True)

def firewall(rule):
    shell(f"nft 'table ip firewall {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'")

def tenure_command(arguments, prefix=()):
    subprocess.Popen([*prefix, os.environ["TENURE"], *arguments.split()], stderr=subprocess.DEVNULL)

machine = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 300"], stdout=subprocess.PIPE)
machine.stdout.readline()
there = f"nsenter --target {machine.pid} --net"
shell(f"ip link add here type veth peer name there netns {machine.pid}")
shell("ip address add 10.9.0.1/24 dev here && ip link set here up")
shell(f"{there} sh -c 'ip address add 10.9.0.2/24 dev there && ip link set there up && ip link set lo up'")
tenure_command("head --host=0.0.0.0 --dir=head")
tenure_command("node --address=10.9.0.1:7411 --cpus=1 --dir=node", there.split())
status = [os.environ["TENURE"], "status", "--json", "--address=10.9.0.1:7411"]
while '"cpus"' not in subprocess.run(status, capture_output=True, text=True).stdout:
    time.sleep(0.1)
os.environ["TENURE_PORT"] = "7500"

def init(host="10.9.0.1"):
    return outcome(lambda: tenure.init(f"{host}:7411") and None) or "joined"

def send_large_value(timeout=30):
    return run(len, tenure.put(bytes(10**6)), timeout=timeout)
"""


def start(site, script):
    return site.start(TWO_MACHINES + textwrap.dedent(script) + "\npause()", network="true")


def test_driver_that_nodes_cannot_reach_does_not_hang_in_silence(site):
    """Otherwise `init` and small tasks work from behind a firewall, and the first task that needs a large
    `put` hangs. It should work, or else fail or warn."""
    rules = "table ip firewall { chain in { type filter hook input priority 0; tcp dport 7500 drop; }; }"
    script = """
        import subprocess
        for command in ("head --dir=head", "node --address=127.0.0.1:7411 --cpus=1 --dir=node"):
            subprocess.Popen([os.environ["TENURE"], *command.split()], stderr=subprocess.DEVNULL)
        time.sleep(3)
        os.environ["TENURE_PORT"] = "7500"
        refused = outcome(lambda: tenure.init("127.0.0.1:7411")) == "error"
        report("error" if refused else run(len, tenure.put(bytes(10**6)), timeout=30))
        pause()
        """
    driver = site.start(script, network=f"nft '{rules}'")
    assert driver.read() != "timeout" or re.search("reach|connect|7500", driver.output()), "it hung"


@pytest.mark.parametrize("refusal", REFUSALS)
def test_init_says_which_port_to_open_and_works_once_it_is_open(site, refusal):
    driver = start(site, f"""
        firewall("tcp dport 7500 {refusal}")
        report(init())
        shell("nft flush ruleset")
        report([init(), send_large_value()])
        """)  # fmt: skip
    assert driver.read() == "error"
    assert re.search("ClusterConnectionError.*10.9.0.1:7500.*Open TCP port 7500", driver.output())
    assert driver.read() == ["joined", 10**6]


@pytest.mark.parametrize("refusal", REFUSALS)
@pytest.mark.parametrize("blocked", ["10.9.0.1", "10.9.0.2"], ids=["head", "node"])
def test_driver_works_if_either_the_head_or_a_node_can_reach_it(site, blocked, refusal):
    driver = start(site, f"""
        firewall("ip saddr {blocked} tcp dport 7500 {refusal}")
        report([init(), send_large_value()])
        """)  # fmt: skip
    assert driver.read() == ["joined", 10**6], driver.output()
    assert "warning" not in driver.output()


@pytest.mark.parametrize("refusal", ["drop", "reject"])
def test_firewall_that_comes_after_init_is_warned_of_and_costs_only_time(site, refusal):
    driver = start(site, f"""
        init()
        firewall("tcp dport 7500 {refusal}")
        length = tenure.remote(len).remote(tenure.put(bytes(10**6)))
        report("blocked")
        pause()
        shell("nft flush ruleset")
        report(tenure.get(length, timeout=60))
        """)  # fmt: skip
    driver.read()
    assert site.watch(lambda: re.search("warning.*Open TCP port 7500", driver.output()), 30), driver.output()
    driver.go_on()
    assert driver.read() == 10**6


@pytest.mark.parametrize("direction", ["saddr 10.9.0.2", "daddr 10.9.0.2"], ids=["from_driver", "to_driver"])
def test_init_says_when_large_packets_are_lost_and_works_once_they_are_not(site, direction):
    driver = start(site, f"""
        rule = "type filter hook input priority 0; ip {direction} meta length > 1400 drop"
        for prefix in ("", there):
            shell(f"{{prefix}} nft 'table ip mtu {{{{ chain in {{{{ {{rule}}; }}}}; }}}}'")
        joining = [*there.split(), sys.executable, "-c", "import tenure; tenure.init('10.9.0.1:7411')"]
        report(subprocess.run(joining, capture_output=True, text=True).stderr)
        shell(f"nft flush ruleset && {{there}} nft flush ruleset")
        report(subprocess.run(joining).returncode)
        """)  # fmt: skip
    assert re.search("ClusterConnectionError.*10.9.0.2:7500.*large ones are lost.*MTU", driver.read())
    assert driver.read() == 0


def test_init_refuses_a_loopback_address_when_a_node_is_on_another_machine(site):
    driver = start(site, 'report(init("127.0.0.1"))')
    assert driver.read() == "error"
    assert re.search("10.9.0.2.*loopback", driver.output())
