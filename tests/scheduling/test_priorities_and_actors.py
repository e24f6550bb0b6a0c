"""Priorities beside actors, and a user who has an account's name."""

import pytest

from support.firms import Firm

# Priorities and accounts


@pytest.fixture
def firm(cluster, script, trace):
    return Firm(cluster, script, trace)


def urgent_call_of_a_research_actor(firm, body):
    """Production has every CPU meanwhile."""
    firm.start(cpus=2)
    service = f"""
        @tenure.remote
        class Service:
            def answer(self):
                return {body}

        service = Service.options(name="service").remote()
        tenure.get(service.answer.remote())
        hold("service")
    """
    firm.job(service, account="research", namespace="firm")
    firm.trace.wait_for("service")
    firm.job("tenure.get([held.remote('night') for _ in range(2)])", account="production")
    firm.trace.wait_for("night", 2)
    call = "print(tenure.get(tenure.get_actor('service').answer.remote(), timeout=30))"
    return firm.job(call, account="urgent", namespace="firm").succeed()


def test_an_actors_task_inherits_the_priority_of_the_caller_that_waits_for_it(firm):
    assert urgent_call_of_a_research_actor(firm, "tenure.get(tenure.remote(abs).remote(-1))") == "1\n"


def test_control_an_actor_with_no_task_answers_a_higher_priority(firm):
    assert urgent_call_of_a_research_actor(firm, "abs(-1)") == "1\n"


def end_of_a_stuck_task_beside_an_idle_actor(firm, actors_cpus):
    firm.start()
    stuck = """
        try:
            tenure.get(held.options(timeout=8).remote("stuck"), timeout=40)
        except Exception as error:
            print(type(error).__name__)
    """
    idle = f"""
        @tenure.remote(num_cpus={actors_cpus})
        class Service:
            def answer(self):
                pass

        service = Service.remote()
        tenure.get(service.answer.remote())
        hold("service")
    """
    research = firm.job(stuck, account="research")
    firm.trace.wait_for("stuck")
    firm.job(idle, account="urgent")
    return research.succeed().strip()


def test_a_stuck_task_times_out_beside_an_idle_actor_of_a_higher_priority(firm):
    assert end_of_a_stuck_task_beside_an_idle_actor(firm, 1) == "TaskTimeoutError"


def test_control_a_stuck_task_times_out_beside_an_idle_actor_with_no_cpu(firm):
    assert end_of_a_stuck_task_beside_an_idle_actor(firm, 0) == "TaskTimeoutError"


def answer_for_a_user_who_names_no_account(firm, user):
    firm.start("[accounts.research]\nmax_cpus = 0\n")
    return firm.job("print(tenure.get(tenure.remote(abs).remote(-1), timeout=15))", user=user).succeed()


def test_a_user_with_an_accounts_name_has_the_defaults(firm):
    assert answer_for_a_user_who_names_no_account(firm, "research") == "1\n"


def test_control_a_user_with_another_name_has_the_defaults(firm):
    assert answer_for_a_user_who_names_no_account(firm, "ann") == "1\n"
