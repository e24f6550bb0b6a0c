"""Programs whose driver steers: it waits, cancels, awaits, or asks what the cluster has."""

from __future__ import annotations

import asyncio
import re
import time
from concurrent.futures import as_completed

import numpy as np
import risk
from risk import KIB, MIB, ROUNDS_PER_MS

from .rig import Job, Size, shape, task


@shape
def search(size: Size) -> Job:
    """Tuning over one 256 MiB `put`: in each bracket a few trials raise, and the slowest tenth is cancelled."""
    data = risk.series(*size.salts(1), 256 * MIB)
    brackets, trials = size.scaled(5), 10 * size.slots
    wanted = trials * 9 // 10
    # Exact quantiles of a Pareto tail, shuffled: 20 ms at least, 36 ms in the middle, and seconds at the end.
    lengths = (20 * ROUNDS_PER_MS / ((np.arange(trials) + 0.5) / trials) ** (1 / 1.2)).astype(int)
    plans = [list(zip(size.salts(trials), size.rng.permutation(lengths).tolist())) for _ in range(brackets)]

    def is_right(rt, handle, salt: int, rounds: int) -> bool:
        try:
            return rt.get(handle, timeout=120) == risk.skip(_sample(data, salt), rounds) and not _diverges(salt)
        except FloatingPointError:
            return _diverges(salt)

    def run(rt):
        shared, attempt, right = rt.put(data), rt.remote(name="trial", max_retries=5)(trial), 0
        for bracket, plan in enumerate(plans):
            started = {attempt.remote(shared, *settings): settings for settings in plan}
            pending = list(started)
            while len(pending) > trials - wanted:
                ready, pending = rt.wait(pending, timeout=1.0)
                right += sum(is_right(rt, handle, *started[handle]) for handle in ready)
            for handle in pending:
                rt.cancel(handle, force=bracket % 2 == 1)
        return right

    return Job(run, brackets * wanted, midway=brackets * wanted // 2)


@task
def trial(data: np.ndarray, salt: int, rounds: int) -> int:
    if _diverges(salt):
        raise FloatingPointError("the loss is not a number")
    return risk.burn(_sample(data, salt), rounds)


def _diverges(salt: int) -> bool:
    return salt % 47 == 0


def _sample(data: np.ndarray, salt: int) -> int:
    return risk.total(data[salt % (len(data) - risk.WINDOW) :][: risk.WINDOW]) ^ salt


@shape
def pipeline(size: Size) -> Job:
    """A stream of 512 KiB batches through three stages, with `wait` keeping two batches a core in flight."""
    seeds, batch_bytes = size.salts(size.scaled(150 * size.slots)), 512 * KIB
    lengths = size.rounds(len(seeds), 4.0)

    def run(rt):
        load, transform, score = map(rt.remote, (read, scale, summarise))
        scores, flying = [], []
        for seed, rounds in zip(seeds, lengths):
            if len(flying) == 2 * size.slots:
                ready, flying = rt.wait(flying)
                scores += rt.get(ready)
            flying.append(score.remote(transform.remote(load.remote(seed, batch_bytes), rounds)))
        return risk.total(*scores, *rt.get(flying))

    sums = (risk.total(risk.series(seed, batch_bytes)) for seed in seeds)
    return Job(run, risk.total(*map(risk.skip, sums, lengths)), midway=3 * len(seeds) // 2)


@task
def read(seed: int, batch_bytes: int) -> np.ndarray:
    return risk.series(seed, batch_bytes)


@task
def scale(batch: np.ndarray, rounds: int) -> np.ndarray:
    return batch * np.uint64(risk.burn(1, rounds))


@task
def summarise(batch: np.ndarray) -> int:
    return risk.total(batch)


@shape
def harvest(size: Size) -> Job:
    """A progress bar: 8,000 calls of a closure over a handle, taken one `wait` at a time as they finish."""
    table, salts = risk.series(*size.salts(1), MIB), size.salts(size.scaled(8000))
    lengths = size.rounds(len(salts), size.slots / 8)

    def run(rt):
        shared, runtime = rt.put(table), rt.__name__
        work = rt.remote(lambda salt, rounds: infer(__import__(runtime).get(shared), salt, rounds))
        pending, answers = [work.remote(*call) for call in zip(salts, lengths)], []
        while pending:
            (ready,), pending = rt.wait(pending)
            answers.append(rt.get(ready))
        return risk.total(*answers)

    expected = risk.total(*(risk.skip(_sample(table, salt), rounds) for salt, rounds in zip(salts, lengths)))
    return Job(run, expected, midway=len(salts) // 2)


@shape
def serving(size: Size) -> Job:
    """An asyncio server: four clients a core await 1 ms calls on 64 models, a few of them far the most popular."""
    models = [(seed, max(64 * MIB // rank**2, 16 * KIB)) for rank, seed in enumerate(size.salts(64), 1)]
    count, clients = size.scaled(600 * size.slots), 4 * size.slots
    weights = 1 / np.arange(1, len(models) + 1) ** 1.3
    choices = size.rng.choice(len(models), count, p=weights / weights.sum()).tolist()
    requests = list(zip(choices, size.salts(count), size.rounds(count, 1.0)))

    async def serve(rt):
        load, predict = rt.remote(read), rt.remote(infer)
        loaded = [load.remote(*model) for model in models]

        async def client(own):
            return risk.total(*[await predict.remote(loaded[model], salt, rounds) for model, salt, rounds in own])

        return risk.total(*await asyncio.gather(*(client(requests[first::clients]) for first in range(clients))))

    arrays = [risk.series(*model) for model in models]
    expected = risk.total(*(risk.skip(_sample(arrays[model], salt), rounds) for model, salt, rounds in requests))
    return Job(lambda rt: asyncio.run(serve(rt)), expected, midway=count // 2)


@task
def infer(model: np.ndarray, salt: int, rounds: int) -> int:
    return risk.burn(_sample(model, salt), rounds)


@shape
def mixed(size: Size) -> Job:
    """Unlike demands: quarter-CPU downloads, one-CPU parsing, whole-node fits, and uploads under a scarce licence."""
    batches = [size.salts(16) for _ in range(size.scaled(6 * size.slots))]
    work = 10 * ROUNDS_PER_MS

    def run(rt):
        assert rt.is_initialized()
        assert rt.available_resources().get("CPU", 0) <= rt.cluster_resources()["CPU"]
        offers = [node["Resources"] for node in rt.nodes() if "CPU" in node["Resources"]]
        download = rt.remote(num_cpus=0.25, retry_exceptions=True)(idle)
        parse = rt.remote(memory=64 * MIB)(compute)
        fit = rt.remote(num_cpus=min(offer["CPU"] for offer in offers))(compute)
        upload = rt.remote(num_cpus=0, resources=_licence(offers))(publish)
        uploads = {}
        for salts in batches:
            parsed = [parse.remote(work, download.remote(salt)) for salt in salts]
            handle = upload.remote(rt.__name__, fit.remote(work, *parsed))
            uploads[handle.hex()] = handle
        return risk.total(*(done.result() for done in as_completed(handle.future() for handle in uploads.values())))

    return Job(run, risk.skip(sum(map(sum, batches)), 2 * work), midway=17 * len(batches))


def _licence(offers: list[dict]) -> dict:
    """Half of the resource named after the last node, which no fault strikes. A cluster of others has none."""
    named = {name: units / 2 for offer in offers for name, units in offer.items() if re.fullmatch(r"n\d+", name)}
    return dict(sorted(named.items(), key=lambda item: int(item[0][1:]))[-1:])


@task
def idle(value: int) -> int:
    time.sleep(0.02)
    return value


@task
def compute(rounds: int, *values: int) -> int:
    return risk.burn(risk.total(*values), rounds)


@task
def publish(runtime: str, value: int) -> int:
    assert __import__(runtime).get_runtime_context().get_task_id()
    time.sleep(0.005)
    return value


CASES = [search, pipeline, harvest, serving, mixed]
