"""A generated script that is stopped and launched again gives what an unbroken run could have given.

Each task draws a random number, and returns it with the numbers of all that it has read: its arguments, and
perhaps a file. So a value shows which run of each task it stems from. At the end no task may have two numbers,
and each value must stem from the same tasks and seeded draws as in an unbroken run.
"""

import json
import os
import random
import textwrap
from pathlib import Path

import pytest

from support.scenes.nights import computed

SEEDS = range(*map(int, os.environ.get("NIGHTS", "0 12").split()))

START = """
import json, random
rng, rows, kept, names = random.Random(1), [], [], {}
random.seed(2)

def joined(*values):
    return sorted({tuple(pair) for it in values for pair in it})

@tenure.remote(num_cpus=0)
def step(site, *inputs, reads=None, writes=None):
    if site in os.environ["HANGING"].split():
        time.sleep(600)
    read = [json.loads(pathlib.Path(os.environ["RUN"] + reads).read_text())] if reads else []
    value = joined([(site, os.urandom(4).hex())], *inputs, *read)
    if writes:
        pathlib.Path(os.environ["RUN"] + writes).write_text(json.dumps(value))
    return value

def wait(handle):
    try:
        return tenure.get(handle, timeout=3 if os.environ["HANGING"] else None)
    except tenure.exceptions.GetTimeoutError:
        sys.exit()

def name(number, function):
    if str(number) == env("STOP"):
        sys.exit(time.sleep(0.3))
    names[number] = tenure.checkpoint(str(number), function)
    return names[number]

init()
"""
END = """
values = [*map(wait, [*names.values(), *kept]), *rows]
print(json.dumps([joined(*it) if type(it[0]) is list else it for it in values]))
"""


class Generator:
    def __init__(self, seed):
        self.random, self.sites, self.files, self.results = random.Random(seed), [], [], []
        self.has_rows = self.has_kept = False

    def script(self):
        return START + "".join(map(self.stage, range(8))) + END

    def stage(self, number):
        handles, lines = [], []
        for at in range(self.random.randint(1, 4)):
            lines += f"h{at} = {self.task(handles)}", self.action(number, at, handles)
            handles.append(f"h{at}")
        last, after, kind = handles[-1], "", self.random.choice(["task"] * 3 + ["put", "batch", "writer"])
        if kind == "batch":
            lines.append(f"return step.map({[self.site() for _ in range(3)]}, [{last}] * 3, chunksize=1)")
        elif kind == "writer":
            lines.append(f"return step.remote({self.site()!r}, {last}, writes='-{number}')")
            self.files.append(f"-{number}")
        else:
            lines.append(f"return {last}" if kind == "task" else f"return tenure.put(wait({last}))")
        if kind == "writer" or self.random.random() < 0.2:
            after = f"wait(n{number})\n"
        self.results += [] if kind == "batch" else [f"n{number}"]
        body = textwrap.indent("\n".join(lines), "    ")
        return f"def stage{number}():\n{body}\nn{number} = name({number}, stage{number})\n{after}"

    def site(self):
        self.sites.append(f"s{len(self.sites)}")
        return self.sites[-1]

    def task(self, handles):
        inputs = [*handles, *handles, *self.results[-2:], "[(str(rng.random()), '')]"]
        inputs += ["[(str(random.random()), '')]", "tenure.put([('put', '')])"]
        inputs += ["rows[-1]"] * self.has_rows + ["kept[0]"] * self.has_kept
        arguments = [repr(self.site()), *self.random.sample(inputs, self.random.randint(0, 2)), *handles[-1:]]
        if self.files and self.random.random() < 0.4:
            arguments.append(f"reads={self.random.choice(self.files)!r}")
        return f"step.remote({', '.join(arguments)})"

    def action(self, number, at, handles):
        handle, own = f"h{at}", f"-{number}-{at}"
        match self.random.choice(["pass"] * 5 + ["row", "keep", "wait", "file", "nest", "reduce"]):
            case "row":
                self.has_rows = True
                return f"rows.append(wait({handle}))"
            case "keep":
                self.has_kept = True
                return f"kept.append({handle})"
            case "wait":
                return f"{handle} = step.remote({self.site()!r}, wait({handle}))"
            case "file":
                self.files.append(own)
                return f"pathlib.Path(os.environ['RUN'] + {own!r}).write_text(json.dumps(wait({handle})))"
            case "nest":
                return f"{handle} = tenure.checkpoint({own!r}, step.remote, {self.site()!r}, {handle})"
            case "reduce":
                return f"{handle} = step.map({[self.site(), self.site()]}, [{handle}] * 2).reduce(joined)"
        return "pass"


def sites_of(values):
    return [sorted({site for site, _ in it}) for it in values]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_night_that_is_stopped_twice_has_one_run_of_each_task(night, seed):
    generator, chance = Generator(seed), random.Random(-seed)
    night.write(generator.script())
    unbroken = night.start(HANGING="", RUN=f"{night.address}-unbroken")
    night.succeed(HANGING=chance.choice(generator.sites), STOP=str(chance.randint(3, 9)))
    if chance.random() < 0.3 and (files := sorted(Path(night.address).glob("*/values/*"))):
        chance.choice(files).unlink()
    night.succeed(HANGING="", STOP=str(chance.randint(1, 7)))
    values = json.loads(last := night.succeed(HANGING=""))
    assert sites_of(values) == sites_of(json.loads(unbroken.succeed()))
    runs = {tuple(pair) for it in values for pair in it}
    assert len(runs) == len(dict(runs))
    assert (night.succeed(HANGING=""), computed(night.address)) == (last, [])
