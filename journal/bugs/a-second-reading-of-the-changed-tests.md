# A second reading of the changed tests

A model that wrote none of the changes compared the older tests, checkers and injectors with c61b180f. Nothing was built or run.

## To be put back or tightened

| test | what changed | verdict |
|---|---|---|
| sim `delays.rs`, `copies_save_at_another_site_while_theirs_cannot_…` | The limit of 200 ms became 1,600, and 700 for saving | **Eased.** The fix may cost this, but the target was not wrong. Keep 200 in a test that is expected to fail |
| `docs/promises.md`, promise 1 | An edit can be called saved at a site that lacks what it depends on, and be dropped if another site is lost | **Weaker,** beyond the covered faults. A saved edit used to outlast that. Such an edit should not be called saved |
| sim `acknowledged_is_saved` | Any deposit counts as saved | **Eased** for a plain `saved`: the check does not ask that the site has what the edit depends on |
| scenarios `proxy.rs`, `an_edit_is_not_said_to_be_nowhere_…` | Asks only the survivor, and no longer the proxy | **Eased.** Half of it is gone |
| cluster `levels.rs`, the upgrade with a crash and a cut | No longer demands that freezes are refused half way | Rightly removed, since level 6 has freezes. **Not replaced:** nothing shows that what is new at level 7 waits |
| settlement and sim `freezes.rs` | Allow the new breach, `Untied` | Right where somebody had not heard of the freeze. **Eased** with one author, and in the counts that prove that a deletion was tried |
| authoring `slopes.rs` | The older tests now use a slope that may adjust its run | Same assertions, but **the default slope has left** the 162 pairs of moves, the ties and the merge |
| chaos `inject/changes.rs` | Writes off a destroyed server whenever `cluster wait` fails | Needed after a neighbour's restart, and no loss is excused. **Eased** otherwise: a replacement that needlessly asks for a write-off passes |

## Accepted

| test | what changed | verdict |
|---|---|---|
| `docs/promises.md`, what waits | "replaced" became "replaced and written off" | A longer wait, recorded as a cost. The old sentence allowed a loss |
| `docs/promises.md`, the rest | A folder goes only on proof; a cut-off site saves without a minority | Stronger |
| transcripts `saving.rs` | The case of level 5 is gone | As strict. That level is no longer spoken |
| `replacing_that_server_ends_the_wait_too` | Replaced by two tests | The old one demanded a loss. Stricter |
| directory `yard`, cluster `moves.rs`, scenarios `missing.rs` and `restart.rs`, roster `steps.rs` | A write-off in place of a drain, and its advice | Stricter: a drain must now give nothing up |
| sim `check_caught_up`, `disk_loss.rs` | Allow for an unseen rollback beside a missing server | Excuses only runs that did not exist. `Sync` and `Durability` still judge them |
| sim `scenario.rs`, `missing.rs`, `changes.rs`, `blend.rs` | Unseen rollbacks during changes; one excuse removed; a new range of seeds | Stricter |
| sim `ending.rs`, `people.rs`, `notices.rs`, `seeds.rs`, `nothing_lost` | Running copies must save; deposits are owed, and none may be dropped | Stricter |
| sim `copies.rs`, and the levels in permits and first frames | `undelivered` for `unsaved`; the newest level | As strict |
| chaos `judge/answers.rs`, `errands/api.rs` | A restarted server does not owe an unseen edit | As strict for other edits. An unseen one still counts as saved in the ledger |
| scenarios `crossing.rs` | An expected failure passes, with a deposit and 100 ms more | The scripted copy cannot dial by itself. A real client has its own test, and the other case is unchanged |
| scenarios `proxy.rs`, the other three | Use deposits; a survivor must not show a colleague's edit | Two are as strict. The third demanded the fault |
| cluster `relays.rs` | Two sites, and the wait is demanded only while one is dead | The wait is still demanded where the edits could exist |
| cluster `backups.rs` | A second restore says "restored 0" | The old text was untrue |
| cluster `papers.rs`, exchange `bills.rs` | A column for the filter; P4 is 800 | As exact. 750 took a round pump for a box |
| exchange `attributes.rs` | The fixture has a check on the weight | The rule changed on purpose. A new test has the free number |
| branch `branches.rs` | Moved; one more question | All tests and seeds are kept. The question is true |
| editing `breaking.rs` | Accepts an overlap that its own geometry confirms | The old one took some real overlaps for sound |
| editing `joints.rs`, piping `problems.rs` | One problem for one overlap; a problem's name | As exact |
| editing `turning.rs` | No excuse for a micrometre | Stricter |
| `model::check_freezes` | Does not count a lost tie | As strict |
| `check_waiting` | Leaves out a hidden import's dormant ties | A new state, which ends with the verdict |
| transcripts `aside.rs`, `clocks.rs`, `script.rs`; scenarios `inbox.rs`, `dates.rs`; `tiles.rs`, `open_ends.rs`, `series.rs`; fuzz, history, API, stored-sample and other harnesses | New arguments, fields, events and shared setup | Same assertions |

## What came of it

- Done: the limit of 200 ms stands in a test that is expected to fail, and the default slope is back in the pairs of moves and the ties.
- Not done: Level 7's gates have no test. The chaos injector still writes off whenever `cluster wait` fails.
- Done since: an `unseen` edit [is never dropped](a-deposit-that-was-dropped.md), the simulator [tells it from a plain one](a-proxy-that-lacked-the-grounds.md), and `proxy.rs` again demands just the survivor and one proxy.
- The breach for a lost tie was taken out again, and its allowances with it.

Three tests then failed in the full run, at a load of 700. Somebody who had not written the changes mended them.

| test | cause | change |
|---|---|---|
| a tab saves at another site while its own cannot | It demanded that the tab stay at a lone survivor, which may no longer give it news | It demands that a colleague's edit arrives, and that the tab has left |
| a server that is cut off does not deny a release | The cut came 0.2 s after the first election, before that server had finished its first start | It waits until the server has answered once, and until the cut holds |
| two tabs keep one layout | The click did not tick the box. The guess is that the text above it changed its height. Not reproduced | The box is ticked by keyboard |

Two planted faults had also come to be caught as `Sync` only by luck, since `Causality` or `Recovery` ended nearly every run first: `SkipDependency` at seed 9,190 of the 20,000 allowed, and `RetireWithoutWitnesses` in none of 600.
That search now lets a run go on past other checks. The fault, the seeds and the check that must fail are the same. The first try also passed over `Liveness`, and never ended.
