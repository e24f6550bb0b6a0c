"""The policy file, who may use which account, and caps. `acceptance/accounts.py` measures shares."""

import pytest

from support.firms import POLICY, Firm
from support.processes import command


@pytest.fixture
def firm(cluster, script, trace):
    return Firm(cluster, script, trace)


def most_at_once(trace):
    runs = [tuple(map(float, line.split())) for line in (trace.folder / "runs").read_text().splitlines()]
    return max(sum(start <= moment < end for start, end in runs) for moment, _ in runs)


def test_init_refuses_what_the_policy_does_not_allow_and_can_be_called_again(firm):
    firm.start()
    output = firm.job(
        f"""
        tenure.shutdown()
        for options in [dict(account="prod"), dict(account="production"), dict(account="urgent", priority=21),
                        dict(priority=1), dict(priority=1.5), dict(priority=-2**40), dict(account="")]:
            try:
                tenure.init(address={firm.cluster.address!r}, **options)
            except (TypeError, ValueError) as error:
                print(error)
            assert not tenure.is_initialized()
        os.environ["TENURE_ACCOUNT"] = "urgent"
        tenure.init(address={firm.cluster.address!r}, priority=20)
        print(tenure.get(tenure.remote(abs).remote(-7)))
        """,
        user="ann",
    ).succeed()
    expected = [
        'no account "prod". It has: interns, production, research, urgent.',
        'does not list "ann" among the users of account "production"',
        'account "urgent" a priority of at most 20, not 21',
        'account "ann" a priority of at most 0, not 1',
        "priority must be a whole number",
        "priority must be between",
        "account must be one line",
        "7",
    ]
    assert all(text in line for text, line in zip(expected, output.splitlines(), strict=True)), output


def test_a_bad_file_stops_a_new_head_and_is_reported_with_its_line(tmp_path):
    policy = tmp_path / "policy.toml"
    policy.write_text("[accounts.research]\nmax_cpus = 500\n")
    assert (
        command("policy", policy).stdout == "research: priority 0, share 1, at most 500 CPUs, for everybody\n"
    )
    policy.write_text("[accounts.research]\nmax_cpu = 500\n")
    for refusal in [command("policy", policy), command("head", "--port=0", f"--policy={policy}")]:
        assert refusal.returncode == 1
        assert f"{policy}: line 2: unknown field `max_cpu`" in refusal.stderr


def test_the_file_is_reloaded_and_a_bad_one_leaves_the_last_good_one_in_force(firm):
    firm.start("[accounts.old]\n")
    firm.rewrite("[accounts.new]\n")
    firm.rewrite("[accounts.old]\n\nshare = -1\n", "line 3: share must be between")
    new, old = firm.job("", account="new"), firm.job("", account="old")
    new.succeed()
    assert old.exit_code() == 1
    assert 'no account "old". It has: new.' in old.stderr


def test_a_cap_holds_across_drivers_and_workers_with_no_head_and_with_a_new_one(firm, trace):
    firm.start(nodes=2, cpus=3)
    source = f"""
        @tenure.remote
        def work():
            start = time.monotonic()
            time.sleep(0.1)
            with open("{trace.folder}/runs", "a") as runs:
                runs.write(f"{{start}} {{time.monotonic()}}\\n")
            note("ran")
            return 1

        def several():
            return sum(tenure.get([work.remote() for _ in range(8)]))

        note("joined")
        while not os.path.exists("{trace.folder}/end.open"):
            assert CALL == 8
        """
    calls = ["several()", "several()", "tenure.get(tenure.remote(several).remote())"]
    jobs = [firm.job(source.replace("CALL", call), account="interns") for call in calls]
    trace.wait_for("joined", 3)
    for step in [firm.cluster.head.kill, firm.cluster.head.start, lambda: trace.open("end")]:
        trace.wait_for("ran", trace.count("ran") + 60)
        step()
    for job in jobs:
        job.succeed()
    assert most_at_once(trace) == 2


def test_a_capped_account_leaves_the_other_cpus_free_and_a_raised_cap_applies_to_its_running_job(firm, trace):
    firm.start(cpus=4)
    capped = firm.job("tenure.get([held.remote('capped') for _ in range(8)])", account="interns")
    trace.wait_for("capped", 2)
    other = firm.job("tenure.get([held.remote('other') for _ in range(2)])", account="research")
    trace.wait_for("other", 2)
    trace.open("other")
    other.succeed()
    assert trace.count("capped") == 2
    firm.rewrite(POLICY.replace("max_cpus = 2", "max_cpus = 3"))
    trace.wait_for("capped", 3)
    firm.rewrite(POLICY.replace("max_cpus = 2", ""))
    trace.wait_for("capped", 4)
    trace.open("capped")
    capped.succeed()


def test_a_cap_moves_to_the_node_that_a_task_is_pinned_to(firm):
    firm.start(nodes=3, cpus=2)
    firm.job(
        """
        for node in ["n0", "n1", "n2"] * 2:
            where = tenure.remote(num_cpus=2, resources={node: 1})(lambda: os.environ["ACCEPTANCE_NODE"])
            assert tenure.get(where.remote()) == node
        """,
        account="interns",
    ).succeed()


def test_a_task_that_is_wider_than_its_cap_warns_and_waits_for_a_larger_one(firm):
    firm.start(cpus=4)
    job = firm.job(
        """
        wide = tenure.remote(num_cpus=3)(abs).remote(-3)
        print("narrow", tenure.get(tenure.remote(abs).remote(-1)))
        print("wide", tenure.get(wide))
        """,
        account="interns",
    )
    job.wait_for_output("narrow 1")
    job.wait_for_output("needs more CPUs than the 2 that its account may use")
    firm.rewrite(POLICY.replace("max_cpus = 2", "max_cpus = 3"))
    assert "wide 3" in job.succeed()
