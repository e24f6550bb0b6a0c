"""Programs whose imports write files."""

import json

from support.remedies import local

IN_EACH_PROCESS = local("cli.__import__").naming("The caller has imported cli")
"""The remedy for an import that is meant to write its files again."""

START = "import json, logging, os, pathlib, shutil, subprocess, sys, tempfile\nRATE = 3\n"


def start(site, source: str, program: str, arguments=(), before_tenure=False):
    site.write("home/job/cli.py", START + source)
    site.add_nodes()
    if not before_tenure:
        return site.start(f"sys.argv += {json.dumps(list(map(str, arguments)))}\n{program}")
    site.write("driver/site-packages/sitecustomize.py", f"ARGUMENTS = {list(map(str, arguments))}")
    first = "import sys, sitecustomize; sys.argv += sitecustomize.ARGUMENTS; import cli\n"
    site.write("home/job/first.py", first + "exec(open('driver0.py').read())")
    again = "'cli' in sys.modules or os.execv(sys.executable, [sys.executable, 'first.py', *sys.argv[1:]])"
    return site.start(f"{again}\n{program}")
