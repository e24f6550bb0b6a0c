"""A relaunched script's folder has what it would have had in an unbroken launch."""

import os
import signal

import pytest

from support.processes import command
from support.scenes.nights import desk as desk

SCRIPT = """
import logging, shutil, subprocess
os.mkdir("out")
def append(path, text):
    with open(path, "a") as file:
        file.write(text)
{top}
def price(desk):
    trace.note("called")
    loss, text = square.remote(desk), str(desk) * 2000
    {call}
    return loss
tenure.init(resume=True)
for desk in 1, 2, 3:
    tenure.get(tenure.checkpoint(str(desk), price, desk))
    {between}
    if desk == 2:
        trace.stop_at("gate")
{end}
for it in sorted(pathlib.Path("out").rglob("*")):
    print("has", it.name, *([it.read_text().replace("1" * 2000, "A").replace("2" * 2000, "B")
        .replace("3" * 2000, "C")] if it.is_file() else []))
"""
EACH = ["1 A", "2 B", "3 C"]
SKIPPED, COMPUTED_AGAIN = 3, 5
CASES = {
    "one_each": ({"call": "append(f'out/{desk}', text)"}, EACH, SKIPPED),
    "subprocess": (
        {"call": "subprocess.run(f'printf {text} > out/{desk}', shell=True)"},
        EACH,
        SKIPPED,
    ),
    "shared_report": (
        {
            "top": "append('out/all', 'top')",
            "call": "append('out/all', text)",
            "between": "append('out/all', ',')",
        },
        ["all topA,B,C,"],
        SKIPPED,
    ),
    "folders_and_links": (
        {"call": "shutil.rmtree('out'); os.makedirs(f'out/{desk}'); os.symlink('.', f'out/to{desk}')"},
        ["3", "to3"],
        SKIPPED,
    ),
    "small_and_replaced": (
        {
            "call": "pathlib.Path('status').write_text(str(desk))",
            "between": "append('out/all', open('status').read())",
        },
        ["all 123"],
        SKIPPED,
    ),
    "log": (
        {
            "top": "logging.basicConfig(filename='log'); logging.error(time.time())",
            "call": "logging.error(desk); append(f'out/{desk}', text)",
        },
        EACH,
        SKIPPED,
    ),
    "large_and_replaced": (
        {
            "call": "pathlib.Path('last').write_text(text)",
            "between": "append('out/all', open('last').read())",
        },
        ["all ABC"],
        COMPUTED_AGAIN,
    ),
    "kept_open": (
        {
            "top": "report = open('out/all', 'w')",
            "call": "print(text, end='', file=report, flush=True)",
            "end": "report.close()",
        },
        ["all ABC"],
        COMPUTED_AGAIN,
    ),
    "after_the_call": (
        {
            "top": "busy = trace.folder / 'busy'",
            "call": "busy.touch(); os.system("
            "f'(until [ -e go{desk} ]; do sleep 0.1; done; printf {text} > out/{desk}; rm {busy}) &')",
            "between": "append(f'go{desk}', ''); os.system(f'while [ -e {busy} ]; do sleep 0.1; done')",
        },
        EACH,
        COMPUTED_AGAIN,
    ),
}
OPEN_CASES = {"test_a_relaunched_script_has_the_files_of_its_saved_names[after_the_call]": "nightshift-2"}


@pytest.mark.parametrize("case", CASES)
def test_a_relaunched_script_has_the_files_of_its_saved_names(desk, night, trace, case):
    parts, files, most_calls = CASES[case]
    night.write(SCRIPT.format_map(dict.fromkeys(["top", "between", "end"], "") | parts))
    desk.start()
    job = desk.submit()
    night.wait_until_saved(2)
    os.kill(trace.wait_for("gate").pid, signal.SIGKILL)
    trace.open("gate")
    status, output = command("wait", job).returncode, command("logs", "-f", job).stdout
    found = [it.removeprefix("has ") for it in output.splitlines() if it.startswith("has ")]
    assert (status, found) == (0, files), output
    assert trace.count("called") <= most_calls, output
