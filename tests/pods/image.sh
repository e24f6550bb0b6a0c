#!/usr/bin/env bash
# image.sh WHEELS: builds deploy/Containerfile into tenure.tar. It needs no registry, since its base is this machine's Python.
set -euo pipefail

mkdir -p base/usr/{bin,lib,lib64,share} base/{etc,tmp}
for folder in bin lib lib64; do ln -s usr/$folder base/$folder; done
python=$(basename "$(realpath /usr/bin/python3)")
cp "/usr/bin/$python" /usr/bin/busybox base/usr/bin
ln -s "$python" base/usr/bin/python3
for program in sh sleep mkdir chown; do ln -s busybox base/usr/bin/$program; done
tar -C /usr -c --exclude=test --exclude='config-3*' "lib/$python" share/python-wheels | tar -C base/usr -x
{
    ldd "/usr/bin/$python" "/usr/lib/$python"/lib-dynload/*.so | grep -oE '\s/\S+'
    ls /usr/lib/x86_64-linux-gnu/lib{gcc_s.so.1,dl.so.2,pthread.so.0,rt.so.1}
} | sort -u | while read -r library; do install -D "$(realpath "$library")" "base/usr${library#/usr}"; done
echo 'root:x:0:0::/:/bin/sh' >base/etc/passwd
printf 'FROM scratch\nCOPY base /\nENV PATH=/usr/bin PIP_NO_INDEX=1 PIP_DISABLE_PIP_VERSION_CHECK=1\n' >Basefile

buildah() { command buildah --root "$PWD/layers" --runroot "$PWD/layers-run" --storage-driver vfs "$@"; }
mkdir context && mv base context
buildah build --quiet --isolation chroot --file Basefile --tag localhost/base context
buildah build --quiet --isolation chroot --file "$(dirname "$0")/../../deploy/Containerfile" \
    --build-arg BASE=localhost/base --pull-never --tag localhost/tenure:test "$1"
# Each pod also has an idle container, which holds its namespaces.
printf 'FROM scratch\nCOPY base/usr/bin/busybox /\nENTRYPOINT ["/busybox", "sleep", "1000000"]\n' >Pausefile
buildah build --quiet --isolation chroot --file Pausefile --tag localhost/pause:test context
for name in tenure pause; do
    buildah push --quiet --disable-compression localhost/$name:test docker-archive:$name.tar:localhost/$name:test
done
rm -rf layers context
