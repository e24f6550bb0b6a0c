"""Nodes whose disks fail for a while."""

import shutil

import pytest

from support import MIB
from support.scenes.sick_disks import build

needs_gcc = pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")


# While the file `reads` or `writes` exists, those of a spill file fail. No byte is damaged.
FAILING_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <fcntl.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>

    static int fails(int fd, const char *mark) {
        char link[64], path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (access(mark, F_OK) || readlink(link, path, sizeof path - 1) < 0) return 0;
        if (!strstr(path, "tenure.spill")) return 0;
        close(creat(FOLDER "/struck", 0600));
        errno = EIO;
        return 1;
    }

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        if (fails(fd, FOLDER "/reads")) return -1;
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }

    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        if (fails(fd, FOLDER "/writes")) return -1;
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
    """


# `make` is deterministic, but its input has `verify=False`. So its result is doubted, and no rebuild would match it.
PROGRAM = """
        import threading, zlib

        noise = tenure.remote(verify=False)(lambda: os.urandom(2_000_000))
        reverse = tenure.remote(lambda data: data[::-1])
        make = lambda: reverse.remote(noise.remote())
        checksums = lambda refs: [run(lambda data: zlib.crc32(data), ref) for ref in refs]
        put = lambda count: [tenure.put(bytes(2_000_000)) for _ in range(count)]

        def during_fault(kind, call):
            '''The fault lasts until the call has returned, and for no more than 3 s from its first error.'''
            has_returned = threading.Event()

            def mend():
                while not os.path.exists(ROOT + "/struck") and not has_returned.wait(0.01):
                    pass
                has_returned.wait(3)
                os.remove(f"{ROOT}/{kind}")

            open(f"{ROOT}/{kind}", "w").close()
            (mender := threading.Thread(target=mend)).start()
            answer = outcome(call)
            has_returned.set()
            mender.join()
            return answer

        tenure.init(object_store_memory=16 << 20)
"""


def start(site, monkeypatch, script, is_disk_shared=False):
    """One node, and a driver whose disk may fail."""
    library = str(build(site, FAILING_DISK))
    prefix = ["env", f"LD_PRELOAD={library}"] if is_disk_shared else []
    node = site.cluster.add_node(store_bytes=16 * MIB, prefix=prefix)
    site.cluster.wait_for_nodes()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library)
        return node, site.start(f"\n        ROOT = {str(site.root)!r}{PROGRAM}{script}")


def replace(site, node):
    site.cluster.add_node(store_bytes=16 * MIB)
    site.cluster.wait_for_nodes()
    node.kill()
