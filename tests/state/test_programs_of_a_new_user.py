"""Ordinary programs that a new user has written, each compared with a fork of its caller."""

import pytest

CONSTANTS = {
    "a parser of arguments": ("import argparse\nPARSER = argparse.ArgumentParser()", "PARSER.prog"),
    "the script's name": ("import sys\nNAME = os.path.basename(sys.argv[0])", "NAME"),
    "an adapter of pydantic": (
        "import pydantic\nclass Leg(pydantic.BaseModel): size: int\nLEGS = pydantic.TypeAdapter(list[Leg])",
        "LEGS.validate_python([{'size': number}])[0].size",
    ),
    "a currency of QuantLib": ("import QuantLib\nEURO = QuantLib.EURCurrency()", "EURO.code()"),
}


@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", CONSTANTS)
def test_a_modules_constant_needs_no_declaration(count_workers, case):
    variables, read = CONSTANTS[case]
    assert count_workers(f"{variables}\ndef work(number): return {read}") == 1
