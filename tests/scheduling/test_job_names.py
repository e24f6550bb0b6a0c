"""What a job is called."""

import json

import pytest

import tenure
from support.processes import command


def test_a_job_is_listed_under_the_name_that_init_was_given(cluster, monkeypatch):
    monkeypatch.setenv("TENURE_JOB_NAME", "from the environment")
    for options, expected in [({"name": "nightly"}, "nightly"), ({}, "from the environment")]:
        tenure.init(address=cluster.address, **options)
        listing = command("jobs", f"--address={cluster.address}", "--json")
        assert any(expected in job.values() for job in json.loads(listing.stdout)["jobs"])
        tenure.shutdown()


@pytest.mark.parametrize(("name", "error"), [(7, TypeError), (" ", ValueError), ("two\nlines", ValueError)])
def test_a_name_that_cannot_be_shown_is_refused(name, error):
    with pytest.raises(error, match="name must be"):
        tenure.init(name=name)
    assert not tenure.is_initialized()
