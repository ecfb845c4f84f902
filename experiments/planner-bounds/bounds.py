#!/usr/bin/env python3
"""The best that any plan can do for five equal sites, as integer programs. It needs SciPy 1.9 or later."""
from itertools import combinations_with_replacement as multisets, permutations, product

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import lil_matrix

SITES = range(5)
CLASSES = list(multisets(SITES, 2))
TRIPLES = list(multisets(SITES, 3))


def traffic(locality):
    """As Traffic.expected: the share of all records, by site and class."""
    shares = {(site, c): 1e-4 / 75 for site in SITES for c in CLASSES}
    for caller, callee, site in product(SITES, repeat=3):
        called = 0.85 if caller == callee else 0.15 / 4
        arrives = 0.01 + (0.95 if site == caller else 0)
        shares[site, tuple(sorted((caller, callee)))] += (locality * called * arrives + (1 - locality) / 25) / 5
    return {key: share / (1 + 1e-4) for key, share in shares.items()}


def least(goal, locality, shadows, limits):
    """The least value of one figure with these shadow sites, while others stay within their limits."""
    index, rows = {}, []

    def var(*name):
        return index.setdefault(name, len(index))

    for a, b, c in TRIPLES:
        rows.append(({var("owns", d, a, b, c): 1 for d in SITES}, 1, 1))
        for d, edge in product(SITES, {(a, b), (a, c), (b, c)}):
            rows.append(({var("counts", d, edge): 1, var("owns", d, a, b, c): -1}, 0, 1))
    for d, c in product(SITES, CLASSES):
        for site in d, shadows[d]:
            rows.append(({var("holds", site, c): 1, var("counts", d, c): -1}, 0, 1))
    for a in SITES:
        others = [b for b in SITES if b != a]
        rows.append(({var("partner", a, b): 1 for b in others}, 1, 1))
        for b, c in product(others, CLASSES):
            for reason in var("partner", a, b), var("holds", b, c):
                rows.append(({var("sends", a, b, c): 1, reason: -1}, 0, 1))
    for figure, shares in ("copies", traffic(1)), ("copies without locality", traffic(0)):
        sent = {var("sends", a, b, c): shares[a, c] for a, b, c in product(SITES, SITES, CLASSES) if a != b}
        rows.append((sent | {var(figure): -1}, -np.inf, 0))
    shares = traffic(locality)
    for site, (figure, weight) in product(SITES, (("largest share", 0.5), ("largest work", 1))):
        load = {
            var("counts", d, c): (1 if d == site else weight) * sum(shares[a, c] for a in SITES)
            for d, c in product(SITES, CLASSES)
            if site in (d, shadows[d])
        }
        rows.append((load | {var(figure): -1}, -np.inf, 0))

    matrix = lil_matrix((len(rows), len(index)))
    for number, (terms, _, _) in enumerate(rows):
        for column, factor in terms.items():
            matrix[number, column] = factor
    result = milp(
        [name == (goal,) for name in index],
        constraints=LinearConstraint(matrix, [row[1] for row in rows], [row[2] for row in rows]),
        integrality=[name[0] in ("counts", "partner") for name in index],
        bounds=Bounds(0, [limits.get(name[0], 4) if len(name) == 1 else 1 for name in index]),
    )
    assert result.status in (0, 2), result.message
    return result.fun if result.status == 0 else np.inf


def shapes():
    """Every way to choose shadow sites, apart from the sites' names."""
    renamings = list(permutations(SITES))
    return sorted(
        {
            min(tuple(name[shadows[name.index(site)]] for site in SITES) for name in renamings)
            for shadows in product(SITES, repeat=5)
            if all(shadows[site] != site for site in SITES)
        }
    )


ALL = shapes()
EVEN = [shadows for shadows in ALL if len(set(shadows)) == 5]

for goal, locality, choices, limits in [
    ("largest share", 1, ALL, {}),
    ("copies without locality", 1, EVEN, {"copies": 1.35, "largest share": 0.45, "largest work": 0.54}),
    ("copies without locality", 0, [(2, 0, 0, 1, 1)], {"largest share": 0.84, "largest work": 0.84}),
]:
    best = min(least(goal, locality, shadows, limits) for shadows in choices)
    print(f"least {goal} with locality {locality} and limits {limits}: {best:.3f}", flush=True)
