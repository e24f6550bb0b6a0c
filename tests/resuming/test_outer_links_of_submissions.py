"""A link that leads out of a submitted folder, on a node that shares its target."""

import pytest
from test_inner_links_of_submissions import outcome

from support.processes import command
from support.scenes.operators import office as office


@pytest.mark.parametrize("name", ["curves/eur", pytest.param("market/current/eur", id="control")])
def test_a_link_follows_an_outside_link_that_has_moved_since_the_submission(office, name):
    market = office.root / "market"
    set_up = f"""
        mkdir -p {market}/mon {market}/tue; echo mon > {market}/mon/eur; echo tue > {market}/tue/eur
        ln -s mon {market}/current; ln -s {market}/current curves; ln -s {market} market
    """
    source = f"""
        import os
        os.remove("{market}/current")
        os.symlink("tue", "{market}/current")
        print(open({name!r}).read())
    """
    assert outcome(office, set_up, source) == (0, ["tue"])


@pytest.mark.parametrize("other", ["plot.py", pytest.param("plot.txt", id="control")])
def test_a_report_goes_through_its_link_or_the_job_fails_though_that_folder_has_code(office, other):
    reports = office.root / "reports"
    set_up = f"""
        mkdir -p {reports}/tools; touch {reports}/tools/{other}; echo monday > {reports}/var.csv
        ln -s {reports} reports
    """
    status, _ = outcome(office, set_up, "open('reports/var.csv', 'w').write('tuesday')")
    assert status != 0 or (reports / "var.csv").read_text() == "tuesday"


@pytest.mark.parametrize("old", ["shutil.rmtree", pytest.param("os.listdir", id="control")])
def test_a_link_follows_a_moved_link_though_its_old_target_has_been_cleared(office, old):
    office.head()
    office.node()
    market = office.root / "market"
    for day in "mon", "tue":
        office.write(f"market/{day}/curves/eur", day)
    (market / "current").symlink_to("mon")
    (office.root / "desk").mkdir()
    (office.root / "desk/curves").symlink_to(market / "current/curves")
    source = f"""
        import os, shutil
        if os.readlink("{market}/current") == "mon":
            os.remove("{market}/current")
            os.symlink("tue", "{market}/current")
            {old}("{market}/mon")
            os.kill(os.getpid(), 9)
        print("read", open("curves/eur").read(), open("{market}/current/curves/eur").read())
        """
    job = office.submit("desk/risk.py", source, f"--run={office.root}/run")
    assert command("wait", job).returncode == 0
    assert "read tue tue" in command("logs", "-f", job).stdout
