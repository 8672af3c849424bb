"""A seeded property check of taking back, restoring, carrying to a sister, freezes and slopes, on the real programs.

    PYTHONPATH=tests/faults python3 -m plans [--seeds known,0-31,1000-1015,2000-2007] [--jobs 8] [--only RULE,...] [--skip RULE,...] [--shrink]

Each seed starts a cluster of one server, and two people take turns at about 25 steps on three to six shapes. Each step waits for
the last, so a seed always gives the same history. From seed 1000 on, they also turn the layout, work apart and on branches,
and edit between a preview and the consent to it. From 2000 on, take-backs cross nudges.
The oracle is only exports, previews and questions: it has no solver.
It prints how many seeds broke each rule, and an example. With --shrink that comes with the fewest steps that show it.
It exits with 1 if a rule was broken, and with 2 if a history could not be run.
"""

import argparse
import concurrent.futures
import json
import re
import sys

from plans.colleagues import play
from plans.desks import Json
from plans.histories import KNOWN, history
from plans.rules import COUNTS, RULES


def shrink(steps: list[Json], rule: str, message: str) -> str:
    steps = steps[: [it["n"] for it in steps].index(int(re.match(r"step (\d+)", message)[1])) + 1]
    for size in (4, 1, 1):
        for at in reversed(range(0, len(steps) - 1, size)):
            fewer = steps[:at] + steps[min(at + size, len(steps) - 1) :]
            if len(fewer) < len(steps) and rule in (broken := play(fewer) or {}):
                steps, message = fewer, broken[rule]
    return "\n".join([f"      {json.dumps(it)}" for it in steps] + [f"      {message}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", default="known,0-31,1000-1015,2000-2007")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--only", default=",".join(RULES))
    parser.add_argument("--skip", default="")
    parser.add_argument("--examples", type=int, default=1)
    parser.add_argument("--shrink", action="store_true")
    args = parser.parse_args()

    def span(first: str, last: str = "") -> range:
        return range(int(first), int(last or first) + 1)

    seeds = [
        seed
        for it in args.seeds.split(",")
        for seed in (KNOWN if it == "known" else [it] if it in KNOWN else span(*it.split("-")))
    ]
    rules = [rule for rule in args.only.split(",") if rule not in args.skip.split(",")]
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        results = dict(zip(seeds, pool.map(lambda seed: play(history(seed)), seeds), strict=False))
        failed = {rule: [seed for seed in seeds if rule in (results[seed] or {})] for rule in rules}
        examples = [(rule, seed) for rule in rules for seed in failed[rule][: args.examples] if args.shrink]
        shrunk = {
            (rule, seed): pool.submit(shrink, history(seed), rule, results[seed][rule]) for rule, seed in examples
        }
        for rule in rules:
            print(f"{rule}: broken in {len(failed[rule])} of {len(seeds)} {failed[rule][:12] or ''}")
            for seed in failed[rule][: args.examples]:
                print(
                    f"    seed {seed}",
                    f"\n{shrunk[rule, seed].result()}" if args.shrink else results[seed][rule][:330],
                    flush=True,
                )
    print(f"commands checked: {dict(COUNTS)}")
    not_run = [seed for seed in seeds if results[seed] is None]
    if not_run:
        print(f"not run: {not_run}")
    sys.exit(1 if any(failed.values()) else 2 if not_run else 0)


if __name__ == "__main__":
    main()
