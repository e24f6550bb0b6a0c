"""Takes out of a lock the files whose hashes the requirements do not list, since uv resolves without them.

pip reads the requirements, since it defines their format. It changes the logging and the warnings of whoever
imports it, so this file runs as a program of its own. It reads JSON, and prints the lock's packages as JSON.
"""

import hashlib
import json
import os
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any
from unittest import mock
from urllib.parse import urljoin

from packaging.utils import canonicalize_name
from pip._internal.exceptions import PipError
from pip._internal.network.session import PipSession
from pip._internal.req import req_file
from pip._internal.req.constructors import install_req_from_line

Hashes = set[tuple[str, str]]
"""Each is an algorithm and a digest."""


_INCLUSION = re.compile(r"\s*(?:-[rc]|--requirements?|--constraints?)[\s=]*(.*\S)\s*")


def _lines(source: str, text: str | None, session: PipSession, seen: set[str]) -> Iterator[str]:
    """With those that it includes. Unlike pip, uv never continues a comment, and allows spaces in names."""
    if text is None:
        text = req_file.get_file_content(source, session)[1]
    for _, line in req_file.preprocess(
        "\n".join(req_file.COMMENT_RE.sub("", it) for it in text.splitlines())
    ):
        if (inclusion := _INCLUSION.fullmatch(line)) is None:
            yield line
            continue
        name = inclusion[1].strip("'\"")
        is_url = "://" in source + name
        included = urljoin(source, name) if is_url else os.path.join(os.path.dirname(source), name)
        if (key := included if is_url else os.path.realpath(included)) not in seen:
            seen.add(key)
            yield from _lines(included, None, session, seen)


def _listed(source: str, text: str, session: PipSession) -> dict[str, Hashes]:
    """By the package's name. As for uv, the source "-" stands for `text`, in the working folder."""
    found: dict[str, Hashes] = defaultdict(set)
    for line in _lines(source, text if source == "-" else None, session, set()):
        if "--hash" in line:
            requirement, options = req_file.get_line_parser(None)(line)
            if not (requirement and options.hashes and (name := install_req_from_line(requirement).name)):
                sys.exit(f"The line {line!r} has a hash, and names no package. Write a URL as `name @ URL`.")
            for algorithm, digests in options.hashes.items():
                found[canonicalize_name(name)].update((algorithm, it.lower()) for it in digests)
    return found


def _narrow(package: dict[str, Any], listed: Hashes, session: PipSession) -> None:
    wheels = package.pop("wheels", [])
    others = {key: package.pop(key) for key in ("sdist", "archive") if key in package}
    files = [*wheels, *others.values()]
    algorithms = {"sha256"} | {algorithm for algorithm, _ in listed}
    for file in files:
        if listed.isdisjoint(file.setdefault("hashes", {}).items()) and algorithms - file["hashes"].keys():
            file["hashes"] = _download(file["url"], algorithms, session)
    package.update({key: it for key, it in others.items() if listed & it["hashes"].items()})
    if kept := [it for it in wheels if listed & it["hashes"].items()]:
        package["wheels"] = kept
    elif not others.keys() & package.keys():
        found = f" with the SHA-256 hash {files[0]['hashes']['sha256']}" if files else ""
        sys.exit(f"uv found {package['name']}{found}, and no file of it that has a listed hash.")


def _download(url: str, algorithms: set[str], session: PipSession) -> dict[str, str]:
    digests = {it: hashlib.new(it) for it in algorithms}
    with session.get(url, stream=True, headers={"Accept-Encoding": "identity"}, timeout=60) as response:
        response.raise_for_status()
        for chunk in response.iter_content(1 << 20):
            for digest in digests.values():
                digest.update(chunk)
    return {algorithm: digests[algorithm].hexdigest() for algorithm in sorted(digests)}


def main() -> None:
    source, text, packages = json.load(sys.stdin)
    try:
        # pip's own name for itself runs `rustc`, which may write to the home.
        with mock.patch(f"{PipSession.__module__}.user_agent", lambda: "tenure"), PipSession() as session:
            session.verify = os.environ.get("SSL_CERT_FILE") or True  # As for uv.
            listed = _listed(source, text, session)
            for package in packages:
                if package["name"] in listed:
                    _narrow(package, listed[package["name"]], session)
    except (PipError, req_file.OptionParsingError, OSError) as error:
        sys.exit(str(error))
    json.dump(packages, sys.stdout)


if __name__ == "__main__":
    main()
