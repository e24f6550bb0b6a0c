"""What tenure assumes about other libraries, their versions, and a site's own certificates.

The tests before that of stacks-4 show their bugs only with older libraries.
"""

import contextlib
import datetime
import http.client
import shutil
import ssl
import subprocess
import textwrap
import time
from pathlib import Path

import pytest
from cluster import program

from support import kubernetes, privileges
from support.clusters import free_port, own_loopback
from support.processes import Program
from support.s3 import S3Server
from support.scenes.certified import certified
from support.trace import eventually


@pytest.fixture
def run(script, tmp_path):
    """Runs a driver with one CPU, beside a module that is called `lib`."""

    def run(source: str, module: str = "") -> None:
        (tmp_path / "lib.py").write_text(textwrap.dedent(module))
        start = "import tenure\nfrom tenure import get, remote\ntenure.init(num_cpus=1)\n"
        script(start + textwrap.dedent(source)).succeed(90)

    return run


# stacks-1: the cached columns of pandas 1 and 2. It fails with all the stacks.

LAGS = """
    import pandas as pd
    FIXINGS = pd.DataFrame({{"rate": [1.0, 2.0, 3.0]}}, index=[0, 1, 2])
    def lagged(days):
        rates = FIXINGS["rate"]{copy}
        rates.index = rates.index + days
        return rates.index.tolist()
    """
CALLS = {
    "module": "import lib; task = remote(lib.lagged); found = [get(task.remote(1)) for _ in range(4)]",
    "script": "task = remote(lagged); found = [get(task.remote(1)) for _ in range(4)]",
    "batch": "found = get(remote(lagged).map([1] * 200))",
}


def lag(run, way: str, copy: str) -> None:
    source = textwrap.dedent(LAGS.format(copy=copy))
    run(f"{source}\n{CALLS[way]}\nassert all(it == [1, 2, 3] for it in found), found[:6]", source)


@pytest.mark.parametrize("way", CALLS)
def test_a_new_index_on_a_column_ends_with_its_task(run, way):
    lag(run, way, "")


@pytest.mark.parametrize("way", CALLS)
def test_control_a_new_index_on_a_copy_of_a_column_ends_with_its_task(run, way):
    lag(run, way, ".copy()")


DRIVERS_LAG = """
    import pandas as pd
    FIXINGS = pd.DataFrame({{"rate": [1.0, 2.0, 3.0]}})
    {owner}.index = [1, 2, 3]
    def first():
        return float(FIXINGS["rate"][1])
    try:
        assert get(remote(first).remote()) == first()
    except tenure.exceptions.StateError:
        pass
    """


def test_a_task_has_the_index_that_its_caller_gave_to_a_column(run):
    run(DRIVERS_LAG.format(owner="FIXINGS['rate']"))


def test_control_a_task_has_the_index_that_its_caller_gave_to_a_frame(run):
    run(DRIVERS_LAG.format(owner="FIXINGS"))


# stacks-2: the seed sequence of a generator of NumPy 1. It fails with stack-2023-late.txt.

GENERATORS = """
    import numpy as np
    from scipy.stats import qmc
    def draw(rng):
        return {draw}
    expected = draw(np.random.default_rng(7))
    found = [get(remote(draw).remote(np.random.default_rng(7))) for _ in range(2)]
    assert found == [expected] * 2, (expected, found)
    """


@pytest.mark.parametrize(
    "draw",
    ["qmc.Sobol(2, seed=rng).random(2).tolist()", "[it.random() for it in rng.spawn(2)]"],
    ids=["sobol", "spawn"],
)
def test_a_seeded_generator_spawns_the_same_numbers_in_a_task(run, draw):
    if "spawn" in draw and not hasattr(pytest.importorskip("numpy.random").Generator, "spawn"):
        pytest.skip("NumPy has `spawn` from version 1.25.")
    run(GENERATORS.format(draw=draw))


def test_control_a_seeded_generator_draws_the_same_numbers_in_a_task(run):
    run(GENERATORS.format(draw="rng.random(2).tolist()"))


# stacks-7: it fails with both stacks of 2023.

UNSEEDED = "import numpy as np\nrng = np.random.default_rng()\ndef draw():\n    return rng.random()\n"


def test_each_task_has_its_own_stream_of_the_scripts_unseeded_generator(run):
    run(UNSEEDED + "assert len({get(remote(draw).remote()) for _ in range(3)}) == 3")


def test_control_each_task_has_its_own_stream_of_a_modules_unseeded_generator(run):
    run("import lib\nassert len({get(remote(lib.draw).remote()) for _ in range(3)}) == 3", UNSEEDED)


# stacks-3: the views of pandas 1 and 2. It fails with all the stacks.

VIEWS = """
    import numpy as np, pandas as pd
    {variables}
    def shocked():
        {shock}
        return float({total})
    try:
        found = get(remote(shocked).remote())
    except tenure.exceptions.StateError:
        found = None
    expected = shocked()
    assert found in (None, expected), (found, expected)
    """
BOOK = "book = pd.DataFrame({'rate': [1.0, 2.0], 'size': [10.0, 20.0]}); rates = book['rate']"
GRID = "grid = np.arange(6.0).reshape(3, 2); frame = pd.DataFrame(grid, columns=['a', 'b'])"


@pytest.mark.parametrize(
    ("variables", "shock", "total"),
    [(BOOK, "book.loc[:, 'rate'] += 1", "rates.sum()"), (GRID, "grid[:] += 1", "frame['a'].sum()")],
    ids=["column", "array"],
)
def test_a_shock_reaches_the_global_that_shares_its_memory(run, variables, shock, total):
    run(VIEWS.format(variables=variables, shock=shock, total=total))


def test_control_a_shock_reaches_a_slice_of_an_array(run):
    variables = "grid = np.arange(6.0).reshape(3, 2); column = grid[:, 0]"
    run(VIEWS.format(variables=variables, shock="grid[:] += 1", total="column.sum()"))


# stacks-8: it fails with both stacks of 2023.

MERGE = """
    import pandas as pd
    def frame(name):
        return pd.DataFrame({{"time": pd.date_range("2020", periods=3), name: [1.0, 2.0, 3.0]}})
    def merge(trades, quotes):
        return pd.merge_asof(trades{copy}, quotes{copy}, on="time")["bid"].tolist()
    assert get(remote(merge).remote(frame("size"), frame("bid"))) == [1.0, 2.0, 3.0]
    """


def test_a_task_may_merge_its_frames_as_of_a_time(run):
    run(MERGE.format(copy=""))


def test_control_a_task_may_merge_copies_of_its_frames_as_of_a_time(run):
    run(MERGE.format(copy=".copy()"))


# stacks-9: it fails with stack-2023-early.txt.

MODELS = """
    import sqlalchemy as sa
    from sqlalchemy import orm
    Base = orm.declarative_base()
    class Trade(Base):
        __tablename__ = "trades"
        id = sa.Column(sa.Integer, primary_key=True)
    def columns():
        return [it.name for it in Trade.__table__.c]
    """


def test_a_module_may_define_a_model_of_sqlalchemy(run):
    run("import lib\nassert get(remote(lib.columns).remote()) == ['id']", MODELS)


def test_control_a_local_module_may_define_a_model_of_sqlalchemy(run):
    run("import lib\ntenure.local('lib')\nassert get(remote(lib.columns).remote()) == ['id']", MODELS)


# stacks-10: the first two fail with stack-2023-early.txt, and the third with stack-2023-late.txt.

TRADE = """
import pydantic
class Trade(pydantic.BaseModel):
    id: int
def parse(text):
    return Trade(id=text).id
"""
CATCH = """
import lib, pydantic
try:
    get(remote(lib.parse).remote("x"))
except {kind}:
    pass
"""


def test_the_script_may_define_a_model_of_pydantic(run):
    run(TRADE + "assert get(remote(parse).remote('3')) == 3")


def test_the_driver_may_ask_a_modules_model_for_its_schema(run):
    run("import lib\nlib.Trade.schema()\nassert get(remote(lib.parse).remote('3')) == 3", TRADE)


def test_a_tasks_validation_error_keeps_its_class(run):
    run(CATCH.format(kind="pydantic.ValidationError"), TRADE)


def test_control_a_module_may_define_a_model_of_pydantic(run):
    run(
        CATCH.format(kind="tenure.exceptions.TaskError") + "assert get(remote(lib.parse).remote('3')) == 3",
        TRADE,
    )


# stacks-14: it fails with both stacks of 2023.

POLARS = """
    import datetime, polars as pl
    frame = pl.DataFrame({{"value": [{value}]}})
    assert get(tenure.put(frame)).rows() == frame.rows()
    """


def test_a_polars_column_of_times_can_be_stored(run):
    run(POLARS.format(value="datetime.datetime(2020, 1, 1)"))


def test_control_a_polars_column_of_numbers_can_be_stored(run):
    run(POLARS.format(value="1.0"))


# stacks-6: it fails with stack-lowest.txt.

CLAIMS = """
    from tenure._storage import open_address
    storage = open_address({address!r})
    storage.create("claim", b"first")
    try:
        storage.create("claim", b"second")
    except FileExistsError:
        pass
    assert storage.read("claim") == b"first"
    """
RIVAL = """
    import pathlib, time, s3fs, tenure
    print("ready")
    while not pathlib.Path({gate!r}).exists():
        time.sleep(0.001)
    try:
        tenure.init({cluster!r}, resume={address!r})
    except tenure.exceptions.ResumeError:
        print("refused")
    else:
        print("launched")
        time.sleep(60)
    """


@pytest.fixture
def s3(tmp_path):
    pytest.importorskip("s3fs")
    with S3Server(tmp_path / "s3") as server:
        yield server


def test_a_claim_in_a_bucket_is_not_overwritten(script, s3):
    script(CLAIMS.format(address=f"{s3.address}/run"), **s3.environment).succeed()


def test_control_a_claim_in_a_folder_is_not_overwritten(script, tmp_path):
    script(CLAIMS.format(address=str(tmp_path / "run"))).succeed()


def test_only_one_of_three_drivers_launches_a_run_in_a_bucket(s3, cluster, script, tmp_path):
    """It is a race, so it has several tries."""
    for number in range(8):
        gate, address = tmp_path / f"gate{number}", f"{s3.address}/run{number}"
        source = RIVAL.format(gate=str(gate), cluster=cluster.address, address=address)
        drivers = [script(source, **s3.environment) for _ in range(3)]
        for driver in drivers:
            driver.wait_for_output("ready")
        gate.touch()
        eventually(lambda drivers=drivers: any("launched" in it.stdout for it in drivers), "a launch")
        time.sleep(1.5)
        assert sum("launched" in it.stdout for it in drivers) == 1
        for driver in drivers:
            driver.process.kill()


# stacks-4: it fails with every stack but stack-2023-early.txt. All later tests fail with any stack.

RECORDS = """
    import numpy as np
    QUOTE = {kind}([("bid", "f8"), ("ask", "f8")])
    def in_dollars():
        rows = np.array([(1.0, 2.0)], dtype=QUOTE)
        rows.dtype.names = [name + "_usd" for name in rows.dtype.names]
        return rows.dtype.names
    def bid():
        return float(np.array([(1.0, 2.0)], dtype=QUOTE)["bid"][0])
    """


def rename(run, place: str, kind: str) -> None:
    source = textwrap.dedent(RECORDS.format(kind=kind))
    start = "from lib import in_dollars" if place == "module" else source
    check = "assert found == [('bid_usd', 'ask_usd')] * 3, found"
    run(
        f"{start}\ntask = remote(in_dollars)\nfound = [get(task.remote()) for _ in range(3)]\n{check}", source
    )


@pytest.mark.parametrize("place", ["module", "script"])
def test_new_names_of_a_dtypes_fields_end_with_their_task(run, place):
    rename(run, place, "np.dtype")


@pytest.mark.parametrize("place", ["module", "script"])
def test_control_new_names_of_fields_from_a_list_end_with_their_task(run, place):
    rename(run, place, "list")


RENAMED = """
    import lib
    task = remote(lib.bid)
    get(task.remote())
    {change}
    try:
        assert get(task.remote()) == lib.bid() == 2.0
    except tenure.exceptions.StateError:
        pass
    """


def test_a_task_has_the_names_that_its_caller_gave_to_a_dtypes_fields(run):
    run(RENAMED.format(change="lib.QUOTE.names = ('ask', 'bid')"), RECORDS.format(kind="np.dtype"))


def test_control_a_task_has_the_order_that_its_caller_gave_to_a_list_of_fields(run):
    run(RENAMED.format(change="lib.QUOTE.reverse()"), RECORDS.format(kind="list"))


# stacks-12

SPLINES = """
    import numpy as np
    from scipy import interpolate
    YEARS = np.arange(1.0, 9.0)
    CURVES = [interpolate.{kind}(YEARS[:count], np.sqrt(YEARS[:count])) for count in range(5, 9)]
    def rate(years):
        return float(CURVES[0](years))
    """


def test_a_module_may_have_a_smoothing_spline(run):
    run(
        "import lib\nassert get(remote(lib.rate).remote(2.5)) == lib.rate(2.5)",
        SPLINES.format(kind="UnivariateSpline"),
    )


def test_control_a_module_may_have_a_cubic_spline(run):
    run(
        "import lib\nassert get(remote(lib.rate).remote(2.5)) == lib.rate(2.5)",
        SPLINES.format(kind="CubicSpline"),
    )


# stacks-15

RAYS_POOL = """
    tenure.stand_in_for_ray()
    from ray.util.multiprocessing import Pool
    with Pool(1) as pool:
        assert pool.apply(int, ("11",), {keyword}{{"base": 2}}) == 3
        assert pool.apply_async(int, ("11",), {keyword}{{"base": 2}}).get() == 3
    """


def test_the_stand_in_for_rays_pool_takes_rays_keyword(run):
    run(RAYS_POOL.format(keyword="kwargs="))


def test_control_the_stand_in_for_rays_pool_takes_keywords_by_position(run):
    run(RAYS_POOL.format(keyword=""))


# stacks-16


def render(tmp_path, pools: str) -> str:
    if not (helm := shutil.which("helm", path=kubernetes.PROGRAMS)):
        pytest.skip("It needs Helm.")
    (values := tmp_path / "values.yaml").write_text(f"image: tenure:test\npools: {pools}\n")
    return kubernetes.run(helm, "template", "tenure", kubernetes.DEPLOY / "chart", "--values", values)


def test_the_chart_makes_only_the_pools_that_the_values_name(tmp_path):
    assert render(tmp_path, "{risk: {replicas: 20, cpus: 8, memory: 32Gi}}").count("kind: Deployment") == 1


def test_the_main_pool_may_have_idle_exit_instead_of_replicas(tmp_path):
    assert "kind: CronJob" in render(tmp_path, "{main: {idleExit: 120, cpus: 8, memory: 32Gi}}")


def test_control_a_null_takes_the_charts_own_pool_away(tmp_path):
    text = render(tmp_path, "{main: null, risk: {idleExit: 120, cpus: 8, memory: 32Gi}}")
    assert "kind: CronJob" in text and "kind: Deployment" not in text


# A site's own authority

P256, P384, P521 = (["ec", "-pkeyopt", f"ec_paramgen_curve:P-{bits}"] for bits in (256, 384, 521))
AUTHORITY = ["basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign"]
SETTINGS = """
[ca]
default_ca = site
[site]
database = index
new_certs_dir = .
rand_serial = yes
unique_subject = no
policy = any
[any]
commonName = supplied
"""


class Site:
    """Makes certificates with `openssl`, in one folder."""

    def __init__(self, folder: Path):
        privileges.require(shutil.which("openssl"), "openssl")
        self.folder = folder
        folder.mkdir()
        (folder / "settings").write_text(SETTINGS)
        (folder / "index").touch()

    def openssl(self, *arguments: str) -> None:
        subprocess.run(["openssl", *arguments], cwd=self.folder, check=True, capture_output=True)

    def issue(self, name, issuer, extensions, key=P256, digest="sha256", ends_in_s=86400) -> str:
        """A second certificate for one name has the same key. Returns the certificate."""
        if not (self.folder / f"{name}.key").exists():
            files = ["-keyout", f"{name}.key", "-out", f"{name}.csr"]
            self.openssl("req", "-new", "-nodes", "-newkey", *key, "-subj", f"/CN={name}", *files)
        (self.folder / "extensions").write_text("\n".join(extensions))
        now = datetime.datetime.now(datetime.UTC)
        start, end = (f"{now + datetime.timedelta(seconds=it):%Y%m%d%H%M%SZ}" for it in (-86400, ends_in_s))
        signer = ["-selfsign"] if issuer == name else ["-cert", f"{issuer}.crt"]
        self.openssl(
            *(
                "ca",
                "-batch",
                "-notext",
                "-config",
                "settings",
                "-extfile",
                "extensions",
                "-md",
                digest,
                *signer,
            ),
            *("-keyfile", f"{issuer}.key", "-startdate", start, "-enddate", end),
            *("-in", f"{name}.csr", "-out", f"{name}.crt"),
        )
        return (self.folder / f"{name}.crt").read_text()

    def key(self, name: str) -> str:
        return (self.folder / f"{name}.key").read_text()


@pytest.fixture
def site_ca(tmp_path):
    return Site(tmp_path / "ca")


@pytest.fixture
def bare(tmp_path, script, trace):
    with certified(tmp_path / "cluster", script, trace) as cluster:
        yield cluster


def use_site(bare, site, key=P256, digest="sha256", constraints=(), old_ends_in_s=None) -> None:
    """Gives a head and a user certificates from an intermediate authority, which `openssl verify` accepts."""
    bare.authority.write_text(site.issue("root", "root", AUTHORITY, key, digest))
    old = site.issue("middle", "root", AUTHORITY, key, digest, old_ends_in_s) if old_ends_in_s else ""
    middle = site.issue("middle", "root", [*AUTHORITY, *constraints], key, digest)
    for holder in ("head/h", "user/ada"):
        bare.issue(holder)
        name, bundle = holder[:4], middle + (old if holder == "user/ada" else "")
        own = site.issue(name, "middle", [f"subjectAltName=URI:tenure://risk/{holder}"], digest=digest)
        (site.folder / "bundle").write_text(bundle)
        site.openssl(
            "verify", "-purpose", "sslclient", "-CAfile", "root.crt", "-untrusted", "bundle", f"{name}.crt"
        )
        bare.files[holder].write_text(site.key(name) + own + bundle)


# stacks-5


def test_a_chain_may_still_have_the_expired_copy_of_a_renewed_intermediate(bare, site_ca):
    use_site(bare, site_ca, old_ends_in_s=-60)
    bare.start_head()
    bare.say("ada", "status")


def test_a_job_outlives_the_old_copy_of_a_renewed_intermediate(bare, site_ca):
    outlive(bare, site_ca, old_ends_in_s=20)


def test_control_a_job_runs_beside_two_valid_copies_of_an_intermediate(bare, site_ca):
    outlive(bare, site_ca, old_ends_in_s=3600)


def outlive(bare, site, old_ends_in_s: int) -> None:
    end = time.time() + 25
    use_site(bare, site, old_ends_in_s=old_ends_in_s)
    bare.issue("node/n")
    own = site.issue("node", "middle", ["subjectAltName=URI:tenure://risk/node/n"])
    bare.files["node/n"].write_text(site.key("node") + own + (site.folder / "middle.crt").read_text())
    bare.start_head()
    bare.add_node()
    source = f"""
        import time
        nap = tenure.remote(lambda: time.sleep(0.5))
        while time.time() < {end}:
            tenure.get(nap.remote())
        """
    bare.job("ada", source).succeed(70)


# stacks-11


@pytest.mark.parametrize(
    "kind",
    [
        {"key": P384, "digest": "sha512"},
        {"key": P521, "digest": "sha512"},
        {"constraints": ["nameConstraints=critical,permitted;URI:risk"]},
        {"constraints": ["policyConstraints=critical,inhibitPolicyMapping:0"]},
    ],
    ids=["p384_with_sha512", "p521", "limited_to_this_cluster", "policy_constraints"],
)
def test_any_authority_serves_if_its_certificates_are_as_the_manual_says(bare, site_ca, kind):
    use_site(bare, site_ca, **kind)
    bare.start_head()
    bare.say("ada", "status")


def test_control_an_authority_with_p384_and_sha384_serves(bare, site_ca):
    use_site(bare, site_ca, key=P384, digest="sha384")
    bare.start_head()
    bare.say("ada", "status")


# stacks-13


def renew_for_etcd(site, tmp_path, first_ends_in_s: int) -> None:
    """The head's file is renewed in good time. Later etcd is restarted, so the head must call it again."""
    privileges.require(shutil.which("etcd"), "etcd")
    host, folder, identity = own_loopback(), site.folder, tmp_path / "identity.pem"
    site.issue("root", "root", AUTHORITY)
    site.issue("member", "root", [f"subjectAltName=IP:{host},IP:127.0.0.1"])
    url, peers, metrics = (
        f"https://{host}:{free_port()}",
        f"http://{host}:{free_port()}",
        f"{host}:{free_port()}",
    )
    command = [
        "etcd", f"--data-dir={tmp_path / 'etcd'}", f"--listen-peer-urls={peers}", "--client-cert-auth",
        f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--cert-file={folder}/member.crt",
        f"--key-file={folder}/member.key", f"--trusted-ca-file={folder}/root.crt",
    ]  # fmt: skip
    (etcd := Program(command, tmp_path / "etcd")).wait_for_output("serving client requests")
    end = time.time() + 12
    usage = ["extendedKeyUsage=clientAuth"]
    identity.write_text(site.issue("head", "root", usage, ends_in_s=first_ends_in_s) + site.key("head"))
    flags = [f"--etcd={url}", f"--etcd-ca={folder}/root.crt", f"--etcd-identity={identity}"]
    head = start_head(tmp_path, metrics, *flags)
    identity.write_text(site.issue("head", "root", usage) + site.key("head"))
    time.sleep(max(0, end - time.time()))
    etcd.process.kill()
    etcd.exit_code()
    eventually(lambda: readiness(metrics) == 503, "the head to miss etcd")
    Program(command, tmp_path / "etcd2").wait_for_output("serving client requests")
    eventually(lambda: readiness(metrics) == 200, "the head to reach etcd", 20)
    assert head.process.poll() is None


def readiness(metrics: str) -> int:
    with contextlib.closing(http.client.HTTPConnection(metrics, timeout=10)) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().status


def start_head(tmp_path, metrics: str, *flags: str) -> Program:
    (token := tmp_path / "token").touch(0o600)
    token.write_text("5b1e0c7d94a3f6821d0e7c4b9a58f3e6")
    own = [f"--host={own_loopback()}", "--port=0", f"--metrics={metrics}", f"--metrics-token={token}"]
    head = Program([program("tenure"), "head", *own, *flags], tmp_path / "head")
    head.wait_for_output("serving health and metrics")
    return head


def test_a_head_takes_its_renewed_certificate_for_etcd(site_ca, tmp_path):
    renew_for_etcd(site_ca, tmp_path, first_ends_in_s=10)


def test_control_a_head_reaches_a_restarted_etcd_while_its_first_certificate_lasts(site_ca, tmp_path):
    renew_for_etcd(site_ca, tmp_path, first_ends_in_s=3600)


def serve_metrics(site, tmp_path, is_renewed: bool) -> None:
    host, port, identity = own_loopback(), free_port(), tmp_path / "identity.pem"
    site.issue("root", "root", AUTHORITY)
    names = [f"subjectAltName=IP:{host}"]
    identity.write_text((wanted := site.issue("head", "root", names)) + site.key("head"))
    start_head(tmp_path, f"{host}:{port}", f"--metrics-identity={identity}")
    if is_renewed:
        identity.write_text((wanted := site.issue("head", "root", names)) + site.key("head"))
    eventually(lambda: ssl.get_server_certificate((host, port)) == wanted, "the file's certificate", 10)


def test_a_head_takes_its_renewed_certificate_for_metrics(site_ca, tmp_path):
    serve_metrics(site_ca, tmp_path, is_renewed=True)


def test_control_a_head_shows_its_first_certificate_for_metrics(site_ca, tmp_path):
    serve_metrics(site_ca, tmp_path, is_renewed=False)


OPEN_CASES = {
    "test_the_chart_makes_only_the_pools_that_the_values_name": "stacks-16",
    "test_the_main_pool_may_have_idle_exit_instead_of_replicas": "stacks-16",
    "test_any_authority_serves_if_its_certificates_are_as_the_manual_says[limited_to_this_cluster]": "stacks-11",
    "test_any_authority_serves_if_its_certificates_are_as_the_manual_says[p384_with_sha512]": "stacks-11",
    "test_any_authority_serves_if_its_certificates_are_as_the_manual_says[p521]": "stacks-11",
    "test_any_authority_serves_if_its_certificates_are_as_the_manual_says[policy_constraints]": "stacks-11",
}

EXPECTED_ERRORS = {
    "test_the_main_pool_may_have_idle_exit_instead_of_replicas": "either replicas or idleExit",
    "test_any_authority_serves_if_its_certificates_are_as_the_manual_says": "cannot use TENURE_IDENTITY",
}
