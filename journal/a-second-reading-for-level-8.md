# A second reading, and a trial of the recorded order

A model that wrote none of these changes read the tests and checkers that changed after `79223ee4`, up to `9d142dc1`. It read the differences, and planted no faults.

## The tests

| change | verdict |
|---|---|
| The ruler ends a piece at its pipe's end, and no longer takes a spare flange for one that a pipe starts from | The old one was wrong. Each case still has one right answer |
| On a slope it lets a gap within 0.0005 mm of 1 mm be a piece or not | Looser, by no more than a rounding |
| `model::losses` and `Names` pass over recorded ranks | Right, since nobody wrote those. So the simulator says nothing of the order along a pipe |
| `claims.rs` excuses twins of which only some were belated | Looser. It takes the product's word, which `last_resort_had_cause` checks only against the size of the whole past. It is a known issue, and the final layout is still compared |
| `inbox.rs` | Stricter, for mendings and for equal writes |
| Two scenarios raise the level first | Needed, since level 7 now hurries no cut. That a `sync` waits there has a test. Nothing bounds the waits of a failover at level 7 any more |
| Clock scenarios start four servers for five | Five now pass, in three arrangements. The limit that is left is asserted, which it was not |
| The simulator shortens the hold of early edits | By the factor that already shortened a copy's wait. A scenario has the real ten minutes |
| A copy's formulas, in `ends.rs` | They are kept now, and the test checks that they follow. The remark has a case of its own |
| `a-sync-lets-a-cut-pass-a-cut-off-site.py` is deleted | It was run once more on real servers, and passes. Three scenarios replace it |
| `planted.rs` | Stricter: it no longer passes over a seed that fails without the planted fault |
| The promises | Weaker in three places, each stated: a cluster created twice, the ten minutes, and "half or more" for "most" |

Nothing was found that should be put back.

Seed 4352 of `cutting_together` failed, and the ruler was at fault. The pipe was put on the valve and leads away from its side, so it is in a joint. It ends 0.046 mm inside, and is cut by that much.

## What was said to have no fix

**[A cluster that was created twice](bugs/a-cluster-that-was-created-twice.md): not agreed.** The two runs do look alike to those servers. But the first option in its table ends the case, and costs only time, which we put below a right answer everywhere else. Only the first verdict need wait, since edits are saved without one.
Where a directory places the servers, each could also claim its first start there, so that a second claim shows the rollback. Neither was tried. It is a choice, and a rare case, but not something that no program can know.

**[Equal writes](bugs/equal-writes-gave-a-false-notice.md#what-is-left-and-why): agreed for today's edits.** The two pairs of runs hold. Edits that said more would end it, so it is rightly still a known issue.

**[Signing out](bugs/signing-out-at-every-address.md#what-is-left): agreed only for a user who is signed in at the missed host alone.** With no arbiter, the page could keep a signed note that is good for nothing but this sign-out, and send it later. That is no way in. The cluster's secret can be fixed, as that entry says.

## The recorded order, on real servers

Imported piping was changed through the client, the commands and Chromium. A crossing was listed after a script's stretch, a typed length, undo and redo, an offline tie, two ties at two sites, a freeze, a published stretch, and a standard that stretched three repeats.

It was silent in four ways. In the first two, a tie is made again on a pipe that has changed, and the rank is recorded afresh from where things then stand.

| how | at the time |
|---|---|
| Delete a valve, a colleague moves its pipe's end, Undo | The editor states the rank before it deletes, as it renews a seat. A deletion by a script, or with the pipe, is a known issue |
| A script ties a valve in a branch, and the live pipe is stretched | A known issue. The same edit made offline is listed |
| A branch with no mount slides onto its pipe, and is passed before a server looks | A known issue |
| A valve that is declared open is cut into a pipe, and follows a tank | A known issue. Cuts go by where things are, and ranks by ties |

One rule would end the first two: a rank travels with whatever makes a tie again, be it a deleted shape's pieces or a branch's step. That needs a spelling for it in requests. All four have [since been closed](recording-the-order.md#ties-that-are-made-again-or-not-at-all).

No wrong cut was seen. Functions, repeats with their tags, and the restore of a lost emptying through the client, the command, the API and the browser did as the manual says.

## The later changes

Another model that wrote none of them read those from `81a2b130` to `da877997`, and `f25c5d47` and `e393274b`. It ran nothing.

| change | verdict |
|---|---|
| `bounded.rs` limits the index by the log as written | The old one was wrong for a packed log. The new figure is the server's word, but is held to the log's old limit, and the files still are too |
| `model::observe` has hidden checks | Right, and as for hidden shapes and constraints. The replay no longer notices a check that stays hidden after its import |
| `held_by_most` passes over named sites | Only for a release that names them |
| `stage.rs` takes exit 3 from a file that cannot say what it is without | Needed, and the file is still judged. Wider than needed: it holds for any command, hides a second cause of that status, and nothing there requires the 3 |
| Lasting faults | As strict. One that cannot happen is passed over, and `assert_holds` then fails. An answer without a site owes only edits that their own site alone had saved, and those before them |
| The directory's world lets a live machine be left if it shares a rack | The same with no racks. With them, the storm must end with one server in a rack |
| `no_ship_has_a_problem` | Looser only below the usual number of constraints, where an untied fitting is rightly listed. The excuse is checked against the file |
| `stored_plant.rs` strips `allowances` | As strict: only the live lists, and only that exact text. Releases keep their bytes |
| The stored sister | **Weaker than the bug.** It was expected to fail on a restore. It now asserts that the value is still there, and runs a command. The restore is a known issue again |
| `>=` pushes; `sqrt` is a function | Each test moved to a check, a `:=` or a form that is still refused, with the same assertions |
| `fuzz/equations.rs` first writes what an equation added | Needed for `wanted_x`. It does so for any new attribute of any equation, and should keep to those of bounds. A bound's check is not imported again |
| The ruler in `making.rs` takes 3° as in line | It follows a new rule, and is as exact about that. It also checks spools now |
| Five tests of the order that were expected to fail | They pass, and the branch's names its problem |
| The branches' first random test has no relations | It fails with them, at seed 132. That needs a test which is expected to fail |
| The promises | Stronger, and a cluster that is created twice became a known issue. "Nothing waits" left out a copy that saves `unseen` |

Four silent differences were only in manual pages, and are now known issues with no test: a flange that a stretch takes from its valve, pipes that are restored under newer rows, a branch's choice of source, and a `move` after a `sync` without a site.
`an-old-fitting-is-restored-at-the-other-end.py` is still among the open scripts, though its known issue has gone. It reverses the pipe by a `set`, which is no mirror and toggles no `turned_round`.

It then read up to `073673e0`:

| change | verdict |
|---|---|
| "Nothing was overdue" is checked before the trial without a site | The old one was wrong, since that trial takes a laptop offline. But in those runs, 30% of the calm ones, nothing later is checked for it. Excusing only the laptop's edits would be stricter |
| `together.rs` shares its work, with copied pastes, whole deletions and drags | The same assertions on wider work. Its seeds now draw other edits |
| The release without a dead site; a bound that is removed by its id | Stricter |
| The hand's benchmark finds its marker by a fifth of its area, and not a third | No test, but its figures may not compare with earlier ones |

The `move` after a `sync` without a site now has its test.

## Three more changes to tests

| test | cause | change |
|---|---|---|
| Nothing is overdue in a calm run | The new trial of an absent site takes a laptop offline, in calm runs too | First the check was moved before the trial, which a reader found too wide. Then only edits that missed their cut were excused, and the seeds still failed: these are in their cut, and miss a step of it. It now excuses that laptop's edits whose batch came after the grace period. It still compares totals |
| A partition heals by a patch | Under load the test's own 1,200 saves kept the cut open for 53 and 61 s, against a patience of 60. The heal then took 25 s more, with the audit's thread starved | That time is not charged to a `sync` with no timeout. A reader had verdicts, commands and timed syncs made firm again |
| Ripples are as large as stated | It compared the solver's estimate, which under small thresholds became 51 for 62 | It counts the values that changed, exactly. The estimate must be exact with the shipped thresholds, and within a quarter with the small ones. No second reader saw this one |
