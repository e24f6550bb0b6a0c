"""Disks whose writes fail or hang."""

import subprocess

import pytest

from support.scenes.stores import UNSHARE


def build(site, source):
    """A library to preload, in which `FOLDER` is the site's."""
    library, folder = site.root / "disk.so", f'-DFOLDER="{site.root}"'
    subprocess.run(
        ["gcc", "-shared", "-fPIC", folder, site.write("disk.c", source), "-o", library], check=True
    )
    return library


def on_thin_volume(site):
    """The start of a driver whose store is full of views, so that each new value goes straight to a thin volume."""
    pool, disk = site.write("pool/empty").parent, site.write("disk/empty").parent
    mount = (
        f"mount -t tmpfs -o size=100m pool {pool} && truncate -s 200M {pool}/volume"
        f" && mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 {pool}/volume"
        f" && mount -o loop,errors=continue {pool}/volume {disk}"
    )
    if subprocess.run([*UNSHARE, "sh", "-c", mount], capture_output=True).returncode:
        pytest.skip("it needs a loop device, mkfs.ext4 and the right to mount")
    return f"""
        import glob, threading, numpy as np
        from concurrent.futures import ThreadPoolExecutor
        if "HAS_DISK" not in os.environ:
            os.environ["HAS_DISK"] = os.environ["TMPDIR"] = "{disk}"
            os.execvp("unshare", [*{UNSHARE}, "sh", "-c", '{mount} && exec "$@"', "sh", sys.executable, *sys.argv])
        tenure.init(object_store_memory=20_000_000)
        views = [tenure.get(tenure.put(np.zeros(4_900_000, np.uint8))) for _ in range(4)]
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        spill = open(next(link for link in links if link.endswith("tenure.spill")))
        fill_pool = lambda: os.system("sync -f {disk}; cat /dev/zero > {pool}/filler")
        mend_pool = lambda: os.remove("{pool}/filler")
        write_back = lambda: os.system("sync -f {disk}")
        drop_cache = lambda: os.posix_fadvise(spill.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    """


# While the file `hang` exists, no call on a spill file returns. With `hang-writes`, only writes wait. While `slow`
# exists, each call takes a second.
SICK_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>

    static void suffer(int fd, const char *trigger) {
        char link[64], path[4096] = {0};
        sprintf(link, "/proc/self/fd/%d", fd);
        if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".spill")) return;
        if (access(FOLDER "/slow", F_OK) == 0) close(creat(FOLDER "/struck", 0600)), sleep(1);
        while (access(FOLDER "/hang", F_OK) == 0 || access(trigger, F_OK) == 0)
            close(creat(FOLDER "/struck", 0600)), usleep(100000);
    }

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        suffer(fd, "");
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }

    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        suffer(fd, FOLDER "/hang-writes");
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
    """
