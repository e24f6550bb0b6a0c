"""The main job's answer in closed form, for nights whose states would not fit on one machine.

A step multiplies each element by one number and adds another, so each state's sum follows from the last.
"""

from __future__ import annotations

from collections.abc import Callable

import numpy as np
import risk


def expected(night: risk.Night) -> tuple[int, int]:
    def windows(curve: np.ndarray) -> Callable[[int], int]:
        sums = memoryview(np.concatenate([np.zeros(1, np.uint64), curve.cumsum()]))
        return lambda salt: sums[(start := salt % (len(curve) - risk.WINDOW)) + risk.WINDOW] - sums[start]

    def advance(total: int, chain: risk.Chain, window: int, salt: int, rounds: int) -> int:
        factor = risk.skip((total ^ window & risk.MASK) | 1, rounds)
        return (total * factor + chain.state_bytes // 8 * salt) & risk.MASK

    def first_state(chain: risk.Chain) -> np.ndarray:
        return risk.series(chain.steps[0][1], chain.state_bytes)

    curves = [risk.series(*curve) for curve in night.curves]
    curve_windows, stress_windows, finals = [windows(it) for it in curves], [], []
    for chain in night.stress_curves:
        state = first_state(chain)
        for curve, salt, rounds in chain.steps:
            state = risk.step(state, curves[curve], salt, rounds, risk.skip)
        stress_windows.append(windows(state))
    for chain in night.scenarios:
        total = risk.total(first_state(chain))
        for curve, salt, rounds in chain.steps:
            total = advance(total, chain, curve_windows[curve](salt), salt, rounds)
        finals.append(total)
    base = risk.total(*finals)
    pairs = zip(finals, night.scenarios, strict=True)
    return base, risk.total(
        *(advance(f, c, stress_windows[c.stress_curve](base), base, c.steps[0][2]) for f, c in pairs)
    )
