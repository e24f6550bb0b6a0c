"""A fault does not change how a pool's program ends."""


def test_a_lost_call_leaves_the_status_that_the_program_asked_for(script):
    program = script("""
        import os, sys, time, tenure
        tenure.init(num_cpus=1)

        def crash():
            time.sleep(1)
            os._exit(1)

        pool = tenure.Executor(1)
        pool.submit(crash)
        sys.exit(3)
        """)
    assert program.exit_code() == 3
