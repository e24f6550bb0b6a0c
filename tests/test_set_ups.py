"""A task has the set-up of a library that its driver has run once, and repeats nothing else of that block."""

import textwrap

import pytest

START = """
import csv, decimal, mimetypes, os, threading
NAME = f".{__name__}"
def register(name=NAME): mimetypes.add_type("text/curve", name)
def is_registered(name=NAME): return name in mimetypes.types_map
"""

# The driver runs `check` of each module, after its `change` if it has one, and then a task does.
SKIPPED = {
    "a flag that is a number": """
        IS_READY = 0
        def check():
            global IS_READY
            if not IS_READY: register(); IS_READY = 1
            return is_registered()
    """,
    "a set that helpers keep": """
        DONE = set()
        def is_done(name): return name in DONE
        def note(name): DONE.add(name)
        def check():
            if not is_done("formats"): register(); note("formats")
            return is_registered()
    """,
    "a flag beside settings": """
        IS_READY, SETTINGS = False, {"formats": None}
        def change(): SETTINGS["formats"] = "all"
        def check():
            global IS_READY
            if not IS_READY and SETTINGS["formats"]: register(); IS_READY = True
            return is_registered()
    """,
    "a flag in an instance": """
        class Formats:
            def __init__(self): self.is_ready = False
            def check(self):
                if not self.is_ready: self.is_ready = not register()
                return is_registered()
        FORMATS = Formats()
        def check(): return FORMATS.check()
    """,
    "data that the driver then changes": """
        RATES = None
        def rates():
            global RATES
            if RATES is None: RATES = register() or [5]
            return RATES
        def change(): rates().append(6)
        def check(): return rates() == [5, 6] and is_registered()
    """,
    "a key in a dict, and an early return": """
        STATE = {"is_ready": False}
        def ensure():
            if STATE["is_ready"]: return
            import csv as library
            options = {}
            options["delimiter"] = "|"
            library.register_dialect(NAME, **options)
            STATE["is_ready"] = True
        def check(): return ensure() or csv.get_dialect(NAME).delimiter == "|"
    """,
    "a list of what is done": """
        DONE = []
        def ensure(name):
            if name not in DONE: DONE.append(name); register(name)
        def check(): return all(ensure(NAME + it) or is_registered(NAME + it) for it in "ab")
    """,
    "the last setting": """
        LIMIT = None
        def use(limit):
            global LIMIT
            if limit != LIMIT: csv.field_size_limit(limit); LIMIT = limit
        def change(): use(4000)
        def check(): return use(5000) or csv.field_size_limit() == 5000
    """,
    "a setting that is applied when it differs": """
        class Formats:
            applied = wanted = None
            def check(self):
                if self.applied != self.wanted: register(self.wanted); self.applied = self.wanted
                return is_registered()
        FORMATS = Formats()
        def change(): FORMATS.wanted = NAME
        def check(): return FORMATS.check()
    """,
    "a cache": """
        CURVES = {}
        def get(name):
            curve = CURVES.get(name)
            if curve is None: register(name); curve = CURVES[name] = [5]
            return curve
        def check(): return get(NAME) == [5] and is_registered()
    """,
    "a flag in an instance that the driver has made": """
        class Formats:
            def __init__(self): self.is_ready = False
            def ensure(self):
                if not self.is_ready: register(); self.is_ready = True
        FORMATS = None
        def change(): globals().update(FORMATS=Formats())
        def check(): return FORMATS.ensure() or is_registered()
    """,
    "a private flag, and a set-up in the base class": """
        class Base:
            def set_up(self): [register(NAME + it) for it in "ab"]
        class Formats(Base):
            def __init__(self): self.__is_ready = False
            def set_up(self):
                if not self.__is_ready: super().set_up(); self.__is_ready = True
        FORMATS = Formats()
        def check(): return FORMATS.set_up() or is_registered(NAME + "b")
    """,
    "a singleton under a lock": """
        LOCK, ONLY = threading.Lock(), None
        class Formats:
            def __init__(self): self.name = NAME; register(self.name)
        def check():
            global ONLY
            if ONLY is None:
                with LOCK:
                    if ONLY is None: ONLY = Formats()
            return is_registered()
    """,
    "a class's flag, and a loop": """
        class Formats:
            level, NAMES = 0, "ab"
            @classmethod
            def check(cls):
                if cls.level == 0:
                    for it in cls.NAMES: register(NAME + it)
                    cls.level = 1
                return is_registered(NAME + "b")
        def check(): return Formats.check()
    """,
    "a block that also begins a file and fills a table": """
        STATE, PATH, ROWS = {}, None, []
        def load(): ROWS.append(7); return NAME
        def add(row):
            if not STATE.get("is_begun"):
                open(PATH, "w").close()
                name = load()
                register(name)
                STATE["is_begun"] = True
            with open(PATH, "a") as file: file.write(row)
        def change(): globals().update(PATH=os.path.abspath("../../rows.csv")), add("a")
        def check(): return add("b") or open(PATH).read()[:2] == "ab" and ROWS == [7] and is_registered()
    """,
}

NOT_REPEATED = {
    "one that the import has run": """
        class Formats:
            def __init__(self): self.is_ready, self.rate = False, 0
            def ensure(self):
                if not self.is_ready: mimetypes.knownfiles.append(NAME); self.is_ready = True
        FORMATS = Formats()
        FORMATS.ensure()
        def change(): FORMATS.rate = 5
        def check(): return FORMATS.ensure() or mimetypes.knownfiles.count(NAME) == 1
    """,
    "one that the driver has not run": """
        class Formats:
            def __init__(self): self.is_ready, self.rate = False, 0
            def ensure(self):
                if not self.is_ready: register(); self.is_ready = True
        FORMATS = Formats()
        def change(): FORMATS.rate = 5
        def check(): return FORMATS.rate == 5 and not is_registered()
    """,
    "one that a setting turns off": """
        IS_FAST = 0
        def change(): globals().update(IS_FAST=1)
        def check():
            if not IS_FAST: register()
            return not is_registered()
    """,
    "one whose flag the script has set": """
        IS_SKIPPED = 0
        def check():
            global IS_SKIPPED
            if not IS_SKIPPED: register(); IS_SKIPPED = 1
            return not is_registered()
    """,
    "one of a new instance that was never due": """
        class Formats:
            def __init__(self): self.is_stale = False
            def refresh(self):
                if self.is_stale: register(); self.is_stale = False
        FORMATS = None
        def change(): globals().update(FORMATS=Formats())
        def check(): return FORMATS.refresh() or not is_registered()
    """,
    "a branch that was not taken": """
        STATE, IS_WANTED = {"is_ready": False}, False
        def check():
            if not STATE["is_ready"]:
                IS_WANTED and register()
                if IS_WANTED: register()
                STATE["is_ready"] = True
            return not is_registered()
    """,
    "a setting that the driver has undone": """
        STATE = {"is_ready": False}
        def ensure():
            if not STATE["is_ready"]: decimal.getcontext().prec = 5; STATE["is_ready"] = True
        def change(): ensure(), setattr(decimal.getcontext(), "prec", 28)
        def check(): return ensure() or decimal.getcontext().prec == 28
    """,
    "a setting that the block takes back": """
        import numpy
        SQUARES = {}
        def square(number, mode):
            if number not in SQUARES:
                old = numpy.seterr(all=mode)
                SQUARES[number] = number * number
                numpy.seterr(**old)
            return SQUARES[number]
        def check(): return square(2, "ignore") == 4
    """,
    "a seed and a clean-up": """
        import atexit, random
        STATE = {"is_ready": False}
        def check():
            if not STATE["is_ready"]: random.seed(5); atexit.register(missing); STATE["is_ready"] = True
            return random.getstate() != random.Random(5).getstate() or os.getpid() == STATE["pid"]
        def change(): STATE["pid"] = os.getpid(); globals().update(missing=int)
    """,
}


def differences(site, cases: dict[str, str]) -> list[object]:
    for number, source in enumerate(cases.values()):
        site.write(f"home/job/case{number}.py", START + textwrap.dedent(source))
    site.add_nodes()
    driver = site.start(f"""
        for number, name in enumerate({list(cases)}):
            module = __import__(f"case{{number}}")
            module.IS_SKIPPED = 1
            vars(module).get("change", int)()
            report([name, module.check(), run(module.check)])
        """)
    found = [it for _ in cases if (it := driver.read())[1:] != [True, True]]
    return found and [*found, driver.output()]


def test_a_task_has_a_set_up_that_its_driver_has_noted_as_done(site):
    assert differences(site, SKIPPED) == []


def test_a_task_has_no_set_up_that_its_driver_lacks(site):
    assert differences(site, NOT_REPEATED) == []


def test_a_set_up_that_cannot_be_repeated_is_not_skipped_in_silence(site):
    source = """
        RATES = None
        def check(name):
            global RATES
            if RATES is None: register(name); RATES = [5]
            return is_registered(name)
        def other(): return 1
        """
    site.write("home/job/case.py", START + textwrap.dedent(source))
    site.add_nodes()
    driver = site.start("import case; case.check('.a'); report([run(case.check, '.a'), run(case.other)])")
    assert driver.read() == ["error", 1] and "case.check has set up a library" in driver.finish()


STILL_SKIPPED = {
    "W86-thread": """
        STATE = {"is_started": False}
        def check():
            if not STATE["is_started"]:
                threading.Thread(target=threading.Event().wait, name=NAME, daemon=True).start()
                STATE["is_started"] = True
            return any(it.name == NAME for it in threading.enumerate())
    """,
    "W86-handler": """
        CURVES = {}
        def check():
            try: CURVES["base"]
            except KeyError: CURVES["base"] = register()
            return is_registered()
    """,
}


@pytest.mark.xfail(reason="W86", raises=AssertionError)
@pytest.mark.parametrize("bug", STILL_SKIPPED)
def test_a_task_has_a_set_up_of_another_kind(site, bug):
    assert differences(site, {bug: STILL_SKIPPED[bug]}) == []
