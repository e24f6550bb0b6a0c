"""A program whose results need second copies."""

import json

# `make` is deterministic, but its input has `verify=False`. So its result is doubted, and no rebuild would match it.
PROGRAM = """
        import resource, zlib

        noise = tenure.remote(verify=False)(lambda size: os.urandom(size))
        reverse = tenure.remote(lambda data: data[::-1])
        make = lambda size: reverse.remote(noise.remote(size))
        checksums = lambda refs: [run(lambda data: zlib.crc32(data), ref) for ref in refs]

        def init(store_bytes, disk_bytes):
            tenure.init(object_store_memory=store_bytes)
            resource.setrlimit(resource.RLIMIT_FSIZE, (disk_bytes,) * 2)

        def put_32_mb():
            return outcome(lambda: len([tenure.put(bytes(4_000_000)) for _ in range(8)]))
"""


def live_members(site):
    return [
        member for member in json.loads(site.tenure("status", "--json").stdout)["nodes"] if member["alive"]
    ]
