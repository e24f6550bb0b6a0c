"""A real S3 server, MinIO, on loopback. `.ci/run` installs it from conda-forge."""

import contextlib
import os
import shutil
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

_USER, _PASSWORD = "tenure-tests", "tenure-tests-password"


class S3Server:
    """Has one bucket, at `address`. A client needs `environment`, which sends it to this server only."""

    address = "s3://bucket"

    def __init__(self, folder):
        installed_by_ci = Path(__file__).parents[2] / "target/minio/bin"
        self._program = shutil.which("minio") or shutil.which("minio", path=installed_by_ci)
        if self._program is None:
            (pytest.fail if os.environ.get("CI") else pytest.skip)("needs MinIO's server, `minio`")
        self._folder, self.process = Path(folder), None
        (self._folder / "data/bucket").mkdir(parents=True)
        # While this socket is bound, the kernel gives the port to nobody who asks for just any.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self._host = "{}:{}".format(*self._reservation.getsockname())
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{self._host}",
            "AWS_ACCESS_KEY_ID": _USER,
            "AWS_SECRET_ACCESS_KEY": _PASSWORD,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }

    def start(self):
        settings = {"ROOT_USER": _USER, "ROOT_PASSWORD": _PASSWORD, "BROWSER": "off", "UPDATE": "off"}
        with open(self._folder / "log", "ab") as log:
            self.process = subprocess.Popen(
                [self._program, "server", "--quiet", "--address", self._host, self._folder / "data"],
                env={"HOME": str(self._folder)} | {f"MINIO_{name}": it for name, it in settings.items()},
                stdout=log,
                stderr=log,
            )
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.process.poll() is None:
            with contextlib.suppress(OSError), direct.open(f"http://{self._host}/minio/health/cluster"):
                return
            time.sleep(0.05)
        raise AssertionError((self._folder / "log").read_text())

    def stop(self):
        self.process.kill()
        self.process.wait()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *error):
        self.stop()
        self._reservation.close()
