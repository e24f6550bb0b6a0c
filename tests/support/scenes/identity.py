"""The start of programs that compare the identity of objects."""

PRELUDE = """
import os, sys, time
import tenure

os.chdir(os.path.dirname(__file__))
tenure.init(num_cpus=int(os.environ["CPUS"]), object_store_memory=64 << 20)

def call(function, *args):
    return tenure.get(tenure.remote(function).remote(*args))

def in_a_pool(function, *args):
    with tenure.Executor(1) as pool:
        return pool.submit(function, *args).result()
"""
