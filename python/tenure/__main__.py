"""The `tenure` command, which is written in Rust."""

import signal
import sys

from tenure import _native


def main() -> None:
    # Python's own handler would put off Ctrl-C until the command had returned.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.run_command(["tenure", *sys.argv[1:]]))


if __name__ == "__main__":
    main()
