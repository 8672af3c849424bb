"""What a host does while a load plays: its processors, threads, network and disks, and its bare round trips."""

import os
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PROBE_SECONDS = 0.02
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


@dataclass
class Watch:
    """Round trips and fsyncs are in ms. `threads` has, by their name, the cores that they used and waited for."""

    cores: int
    # Each second's share of the processors' time.
    states: dict[str, float]
    threads: dict[str, tuple[float, float]]
    # Each second's.
    traffic: dict[str, float]
    near: list[float]
    far: list[float]
    fsyncs: list[float]


def probe(addresses: list[tuple[str, int]], seconds: float) -> list[float]:
    """Round trips to some ports by turns. Their kernels answer a handshake, so Loft has no part in them."""
    times: list[float] = []
    end, addresses = time.monotonic() + seconds, [(socket.gethostbyname(host), port) for host, port in addresses]
    while time.monotonic() < end:
        with socket.socket() as call:
            call.settimeout(1)
            began = time.monotonic()
            call.connect_ex(addresses[len(times) % len(addresses)])
            times.append(round(1e3 * (time.monotonic() - began), 2))
        time.sleep(PROBE_SECONDS)
    return times


def fsyncs(path: Path, seconds: float) -> list[float]:
    times, end = [], time.monotonic() + seconds
    with path.open("wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, 1 << 20)
        while (began := time.monotonic()) < end:
            file.write(bytes(512))
            os.fdatasync(file.fileno())
            times.append(round(1e3 * (time.monotonic() - began), 2))
            time.sleep(5 * PROBE_SECONDS)
    path.unlink()
    return times


def threads(tasks: list[Path]) -> Counter[tuple[str, int]]:
    """By the threads' name, their ns of running (0), ns of waiting for a processor (1), and wake-ups (2)."""
    total: Counter[tuple[str, int]] = Counter()
    for task in tasks:
        try:
            name, fields = (task / "comm").read_text().strip(), (task / "schedstat").read_text().split()
        except OSError:
            continue  # It has just ended.
        for index, field in enumerate(fields):
            total[name.rstrip("0123456789- "), index] += int(field)
    return total


def counters() -> Counter[str]:
    found = Counter(dict(zip(STATES, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False)))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    found.update({name: int(value) for name, value in zip(names, values, strict=True) if name.endswith("Segs")})
    return found


def watch(near: list[tuple[str, int]], far: list[tuple[str, int]], folder: Path, seconds: float) -> Watch:
    """Watches for so long. `near` and `far` are open ports at this site and at the others."""
    tasks = list(Path("/proc").glob("[0-9]*/task/*"))
    counted, ran = counters(), threads(tasks)
    with ThreadPoolExecutor() as pool:
        trips = [pool.submit(probe, addresses, seconds) for addresses in (near, far)]
        syncs = fsyncs(folder / "fsyncs", seconds)
        counted, ran = counters() - counted, threads(tasks) - ran
    ticks = sum(counted[state] for state in STATES)
    return Watch(
        cores=os.cpu_count() or 1,
        states={state: counted.pop(state, 0) / ticks for state in STATES},
        threads={name: (ran[name, 0] / seconds / 1e9, ran[name, 1] / seconds / 1e9) for name, _ in ran},
        traffic={name: count / seconds for name, count in counted.items()},
        near=trips[0].result(),
        far=trips[1].result(),
        fsyncs=syncs,
    )
