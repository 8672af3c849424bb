# Checks that cost an edit nothing

New users drew piping whose constraints all held and which was still wrong: a run gone diagonal because its square tie would have
been a cycle, a valve beyond the end of its pipe, a bore of -5. All of it was released. A redundant equation or an inequality cannot be
a constraint, so there was nowhere to keep it. We wanted rules that are only watched, one list of all that is wrong, and no cost to the edit path.

## When a check is worked out

| option | an edit's cost | why not |
|---|---|---|
| A formula in the solver that computes a hidden attribute | A drag evaluates every check that it upsets, and a rigid group no longer moves as a few bodies | Not built. It also rounds, where a check must be exact |
| Keep the broken set up to date from what each solve changed | The solver does not list the 40,000 values of a ripple, on purpose | Not built |
| **Work the whole list out when it is asked for** | none | chosen |

The chosen one is a function of the solved state, so copies agree with no further argument, and nothing in a snapshot can go stale. Its price is a
walk of the whole layout for each question. These are two runs of `loft-bench --bin problems` on 250,000 shapes, each the least of seven, at load averages of 91 and 85:

| checks | the list, ms | with its JSON, ms | merging a write, µs |
|---|---|---|---|
| none | 68, 60 | 67, 68 | 0.69, 0.68 |
| 100,000 that hold | 111, 135 | 113, 139 | 0.64, 0.80 |
| 100,000 that are broken | 336, 357 | 456, 375 | 0.61, 0.65 |

The merge column is noise around one value: the path of a write has no line about checks. A third run, under `perf` at a load average of 102, took
about twice as long throughout, and 1,029 ms for the last row's JSON. Its profile was flat, with the walk of the shapes at 8% and the rest in names and allocation, so I left it.

Through `loft client` in the dev profile, the medians of seven were 132 ms with no checks, 206 ms with 100,000 that hold, and 1.4 s with
100,000 more that were all broken, which is 16 MB of JSON. The first 100,000 added 9 MB to the client and 0.75 MB to the snapshot.
`loft problems` took 0.5 s, with the server's clone of the layout.

A tab cannot stand still for 100 ms, so the search is in parts of 512 shapes, and a check belongs to the part of its first shape.

## Smaller decisions

- **A deletion carries no op for its shape's checks.** Constraints need one each, for the keep. A check frees nothing, and the rule for a check that the
  deleter had not seen is needed anyway.
- **Each op carries its template.** Definitions share a list of templates in their edit, which is tied to the solver's relations. A large edit is
  deflated, so the repeats cost little, and the feed's packing needed no change.
- **The digest takes in the checks' columns only if there are checks.** Hashing six empty columns would have changed the `state` of every old release.
- **`by` is never 0.** `A.w / 3 = 33.333` is broken by a third of a micrometre, and "out by 0 mm" would read as a bug.
- **Loose piping is found from the constraints, with no check.** Layouts that were drawn or imported earlier have no checks, and are the ones most likely to be wrong. The
  editor used to find loose branches only among the shapes in view. I expected the generated ship or the demo to show some false ones. Five generated layouts, two played
  scripts, and 1,917 steps through the extremes of every drag that the demo makes gave none.

## Accepting problems in a release

A record has 64 KiB at most, and all records share 4 MiB, so a record cannot list 100,000 problems. A limit on how many can be accepted would leave an old layout with many small faults
unable to release at all. But every problem of a release was accepted, so its snapshot is the whole list. The record has the count and the first 4 KiB.

The servers' findings carry only the count too. The one that leads loads the stored snapshot to compare names, and only if the count is not 0. That means a state is stored before it can be refused, and a script that
retried a refused release would leave 5 MB on every server for an hour each time. So the leader first looks at its live layout, and makes no point for a refusal that it can foresee. At full size with 100,000
broken checks, a refusal took 1.5 s and a release that accepted them all took 10 s, against 3.2 s with none broken (dev profile, one server).

## How it is tested

In the simulator each definition now brings a check and each removal takes one away. They are derived from the request without a further random draw. The plain model replays them, and the independent checker must find
the same checks broken, by the same distances. That found no fault.
