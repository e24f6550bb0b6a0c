"""A real ext4 disk for one member, and what can go wrong with it. It is unmounted when the sandbox ends."""

import contextlib
import os
import random
import subprocess
from pathlib import Path

from record import MIB, scratch

OUTAGES, DAMAGES = ["full", "readonly"], ["truncate", "corrupt", "erase"]


class Disk:
    def __init__(self, name: str):
        self.root, image = scratch(f"{name}.disk"), scratch(f"{name}.image")
        self.folder, self.filler = self.root / name, self.root / "filler"
        self.root.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-m0", image, "4G"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop,discard", image, self.root], check=True)
        self.folder.mkdir()

    def spill_files(self) -> list[Path]:
        """A head has none, so its roster takes the damage."""
        return [*self.folder.rglob("tenure.spill"), *self.folder.glob("roster")]

    def spilled_bytes(self) -> int:
        return sum(path.stat().st_blocks * 512 for path in self.spill_files())

    def full(self):
        with open(self.filler, "wb") as file:
            for step in (64 * MIB, MIB, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

    def readonly(self, flag="+i"):
        """A disk with open files cannot be remounted. This flag fails writes to those too."""
        subprocess.run(["chattr", "-R", "-f", flag, self.folder])

    def truncate(self):
        for path in self.spill_files():
            os.truncate(path, random.choice([0, path.stat().st_size // 2]))

    def corrupt(self):
        for path in self.spill_files():
            with open(path, "r+b") as file:
                size = path.stat().st_size
                for place in range(random.randint(0, min(size, 4096)), size, 300_007):
                    os.pwrite(file.fileno(), b"damage", place)

    def erase(self):
        """As a cleaner of temporary files does. The spill file stays open, and cannot be damaged after this."""
        subprocess.run(["find", self.folder, "-type", "f", "-delete"])

    def mend(self, kind: str):
        if kind == "full":
            self.filler.unlink()
        if kind == "readonly":
            self.readonly("-i")
