"""Says where the time to the last copy goes, from a merged report and what the hosts watched of themselves."""

import random
from collections import Counter
from statistics import mean
from typing import Any

from hosts import STATES, Watch

TRIALS = 5_000
BUSIEST_THREADS = 7
LAST_PARTS = 5


def typical_and_slow(times: list[float]) -> str:
    times = sorted(times)
    return f"{times[len(times) // 2]:.1f} / {times[len(times) * 99 // 100]:.1f}"


def pair(summary: dict[str, float]) -> str:
    return f"{summary['p50']:.1f} / {summary['p99']:.1f}"


def limit(machines: list[Watch], players: list[Watch], sites: int) -> list[float]:
    """Times to the last host if only the measured paths and disks took any. Each hop is half of a round trip.

    An edit goes to a server, and to the quicker of its two neighbours' disks and back. It crosses to each other site by
    the quickest of three paths, is saved there alike, and goes to each host by the quicker of two connections.
    """
    dice = random.Random(1)

    def hop(host: Watch) -> float:
        return dice.choice(host.near) / 2

    def saved() -> float:
        return min(2 * hop(it) + dice.choice(it.fsyncs) for it in dice.choices(machines, k=2))

    def once() -> float:
        there = [min(dice.choice(it.far) for it in dice.choices(machines, k=3)) / 2 + saved() for _ in range(sites - 1)]
        far = dice.sample(players, len(players) * (sites - 1) // sites)
        last = max(there[nth % len(there)] + min(hop(it), hop(it)) for nth, it in enumerate(far))
        return hop(dice.choice(players)) + saved() + last

    return [once() for _ in range(TRIALS)]


def busy(host: Watch) -> str:
    states = " ".join(f"{state} {host.states[state]:.0%}" for state in ("idle", "steal"))
    waits = sum(waited for _, waited in host.threads.values())
    return f"{states}, {waits:.1f} threads wait for a core, bare round trip {typical_and_slow(host.near)}"


def describe(title: str, hosts: list[Watch]) -> None:
    """Prints their means."""
    print(f"{len(hosts)} {title} of {mean(it.cores for it in hosts):.0f} cores:")
    print("  " + ", ".join(f"{state} {mean(it.states[state] for it in hosts):.1%}" for state in STATES))
    print("  idle, least and most:", *(f"{pick(it.states['idle'] for it in hosts):.0%}" for pick in (min, max)))
    names = {name for it in hosts for name in it.threads}
    ran, waited = ({name: mean(it.threads.get(name, (0, 0))[at] for it in hosts) for name in names} for at in (0, 1))
    busiest = sorted(names, key=lambda name: -ran[name])[:BUSIEST_THREADS]
    print("  cores used / waited for:", ", ".join(f"{name} {ran[name]:.2f} / {waited[name]:.2f}" for name in busiest))
    traffic = sum((Counter(it.traffic) for it in hosts), Counter[str]())
    print("  a second:", ", ".join(f"{name} {count / len(hosts):.0f}" for name, count in traffic.items()))
    for name in "near", "far", "fsyncs":
        print(f"  {name}: {typical_and_slow([time for it in hosts for time in getattr(it, name)])}")


def explain(
    found: dict[str, Any], players: list[str], machines: list[Watch], watches: dict[str, Watch], sites: int
) -> None:
    """Prints one layout's phases, each as p50 / p99. `players` has the host of each part."""
    print("the limit:", typical_and_slow(limit(machines, [watches[it] for it in dict.fromkeys(players)], sites)))
    for name in "local", "saved":
        print(f"{name}: {pair(found[f'{name}_ms'])}")
    for side in "near", "far":
        print(f"{side}:", ", ".join(f"{step} {pair(times)}" for step, times in found["spread"][f"{side}_ms"].items()))
    parts = sorted(zip(found["spread"]["parts"], players, strict=True), key=lambda it: -it[0]["was_last"])
    edits = sum(part["was_last"] for part, _ in parts)
    for part, host in parts[:LAST_PARTS] + [parts[len(parts) // 2]]:
        times = f"first copy {pair(part['first_ms'])}, from it to the last {pair(part['within_ms'])}"
        print(f"{host} was last for {part['was_last'] / edits:.0%}: {times}; {busy(watches[host])}")
