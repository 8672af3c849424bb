#!/usr/bin/env python3
"""Whether sites fall into step if other sites' bundles set off their rounds. See journal/one-cadence.md.

Each site is one node, and times are in ms. A cell has the median and p99 above the longest wire, and then a site's fsyncs
and feeds a second.
"""

import heapq
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import count, permutations
from typing import NamedTuple

SECONDS = 6
EDITS_PER_MS = 3


class Rule(NamedTuple):
    least: float  # between two of a site's bundles
    period: float  # after which its own edits begin a round
    patience: float  # for the other sites' bundles, once one has come
    easing: float  # the share of what is left of the period that a round waits


@dataclass
class Site:
    """An edit is the time at which it was made."""

    own: list[float] = field(default_factory=list)
    far: list[float] = field(default_factory=list)
    saved: list[float] = field(default_factory=list)
    heard: dict[int, float] = field(default_factory=dict)
    waiting: set[int] = field(default_factory=set)
    came: float = math.inf
    left: float = -math.inf
    is_syncing: bool = False


class Run:
    def __init__(self, rule: Rule, wire: float, sites: int, spread: float) -> None:
        self.rule, self.dice, self.order, self.now = rule, random.Random(1), count(), 0.0
        self.sites = [Site() for _ in range(sites)]
        self.wires = {pair: wire - spread * (sum(pair) - 1) for pair in permutations(range(sites), 2)}
        self.queue: list[tuple[float, int, int, Callable[[], object]]] = []
        self.took: dict[float, float] = {}
        self.syncs = self.feeds = 0
        time = 0.0
        while time < 1_000 * SECONDS:
            time, me = time + self.dice.expovariate(EDITS_PER_MS), self.dice.randrange(sites)
            self.at(time, me, partial(self.edit, me, time))
        while self.queue:
            self.now, _, me, event = heapq.heappop(self.queue)
            event()
            self.poll(me)
        late = sorted(took - wire for made, took in self.took.items() if made > 1_000)
        syncs, feeds = (total // sites // SECONDS for total in (self.syncs, self.feeds))
        self.cell = f"{late[len(late) // 2]:.1f} / {late[len(late) * 99 // 100]:.1f}; {syncs}, {feeds}"

    def at(self, time: float, me: int, event: Callable[[], object]) -> None:
        heapq.heappush(self.queue, (time, next(self.order), me, event))

    def edit(self, me: int, made: float) -> None:
        self.sites[me].own.append(made)

    def bundle(self, me: int, sender: int, edits: list[float]) -> None:
        site = self.sites[me]
        site.far += edits
        site.heard[sender], site.came = self.now, min(site.came, self.now)
        site.waiting.add(sender)

    def synced(self, me: int, own: list[float], far: list[float]) -> None:
        site = self.sites[me]
        self.took.update((made, self.now - made) for made in far)
        self.feeds += bool(far)
        site.saved, site.is_syncing = site.saved + own, False
        if site.saved and self.now >= site.left + self.rule.least:
            for other in (other for other in range(len(self.sites)) if other != me):
                due = self.now + self.wires[me, other] + self.dice.uniform(0, 0.2)
                self.at(due, other, partial(self.bundle, other, me, site.saved))
            site.saved, site.left = [], self.now

    def poll(self, me: int) -> None:
        site, rule = self.sites[me], self.rule
        due = site.left + rule.period if site.own or site.saved else math.inf
        if site.far:
            wait = rule.patience
            if all(it in site.waiting or self.now > heard + 3 * rule.period for it, heard in site.heard.items()):
                wait = min(wait, rule.easing * max(0, site.left + rule.period - site.came))
            due = min(due, site.came + wait)
        if site.is_syncing or due == math.inf:
            return
        if due > self.now:
            self.at(due, me, lambda: None)
            return
        self.syncs += 1
        self.at(self.now + self.dice.uniform(0.7, 1.4), me, partial(self.synced, me, site.own, site.far))
        site.own, site.far, site.waiting, site.came, site.is_syncing = [], [], set(), math.inf, True


if __name__ == "__main__":
    CASES = [(40, 3, 0), (41.3, 3, 0), (42.7, 3, 0), (40, 3, 5.3), (40, 6, 0)]
    for each in [(3, 4, 1, 0), (3, 4, 1.5, 0.5), (3, 5, 1.5, 0.5), (4, 6, 1.5, 0.25), (4, 4, 2, 0.5)]:
        print(*each, *(Run(Rule(*each), *case).cell for case in CASES), sep=" | ")
