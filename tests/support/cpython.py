"""CPython's own tests, which Debian packages."""

from pathlib import Path

from support import privileges

_FOLDER = Path("/usr/lib/python3.11/test")


def borrow(name: str, folder: Path) -> None:
    """Lets a script in the folder import one file. That finds `test.support` in whichever interpreter runs."""
    privileges.require((_FOLDER / name).exists(), "Debian's libpython3.11-testsuite")
    (folder / "test").mkdir()
    (folder / "test" / name).write_bytes((_FOLDER / name).read_bytes())
    (folder / "test/__init__.py").write_text(
        "import os\n__path__.append(os.path.join(os.path.dirname(os.__file__), 'test'))"
    )
