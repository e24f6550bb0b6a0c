"""Whether this machine can run the tests that make network namespaces and mounts.

As a command, it runs its arguments if so, and otherwise says why not. In CI that is a failure.
"""

import os
import shlex
import shutil
import sys

PACKAGES = {"ip": "iproute2", "nft": "nftables", "unshare": "util-linux"}


def lacking() -> str | None:
    needs = [package for program, package in PACKAGES.items() if not shutil.which(program)]
    if os.geteuid() != 0:
        needs.insert(0, "root")
    return f"needs {' and '.join(needs)}" if needs else None


def with_mount(*arguments) -> list[str]:
    """Put before a command to give it a mount that nothing else sees."""
    return ["unshare", "--mount", "sh", "-c", f'mount {shlex.join(map(str, arguments))} && exec "$@"', "sh"]


def may_skip() -> bool:
    return os.environ.get("CI") != "true"


def require(is_there: object, what: str) -> None:
    """Skips the running test unless it has what it needs. In CI that is a failure."""
    import pytest  # As a command, this module needs only the standard library.

    if not is_there:
        (pytest.skip if may_skip() else pytest.fail)(f"needs {what}")


if __name__ == "__main__":
    command = sys.argv[1:]
    if (reason := lacking()) is None:
        print(*command, flush=True)
        os.execvp(command[0], command)
    print(f"{'SKIPPED' if may_skip() else 'FAILED'}: `{' '.join(command)}` {reason}")
    sys.exit(0 if may_skip() else 1)
