"""An argument's code gets the value of a global that only the actor has changed, however it reads that."""

import pytest

READS = {
    "name": "LIMIT",
    "eval": "eval('LIMIT')",
    "copy": "dict(globals())['LIMIT']",
    "get": "globals().get('LIMIT')",
    "items": "dict(globals().items())['LIMIT']",
    "format": "int('{LIMIT}'.format(**globals()))",
    "pandas": "len(pandas.DataFrame({'x': range(9)}).query('x < @LIMIT'))",
}


@pytest.mark.parametrize("read", READS)
def test_an_arguments_expression_reads_the_actors_global(script, read):
    script(f"""
        import pandas, tenure
        LIMIT = 1
        def report():
            return LIMIT, {READS[read]}
        @tenure.remote
        class Desk:
            def run(self, function):
                global LIMIT
                LIMIT = 5
                return function()
        tenure.init(num_cpus=1)
        answer = tenure.get(Desk.remote().run.remote(report))
        assert answer == (5, 5), answer
        """).succeed()
