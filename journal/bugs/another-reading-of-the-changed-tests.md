# Another reading of the changed tests

This is a model's reading. It wrote none of the changes, and compared the tests, checkers and promises of d65ea673 with 018baad1, and the eight commits up to the first.
Nothing was built or run, so a "passing" test is one that is not marked as expected to fail. The chaos judge and injectors did not change.

## To be put back, tightened or said

| test | what changed | verdict |
|---|---|---|
| `a-second-layout-opens-late-offline.py` | Deleted once it passed | **Not replaced.** Nothing fails without that fix |
| sim `checks/inbox.rs` | Has level 7's rule for a returned shape | Right, but **no seed reaches it.** The simulator sets no level in the register, so its cuts are level 6's. Level 7's record and whole prints were swept only with a local patch |
| sim `ending.rs`, a site saves alone | Excuses a lone server that has never served, after seed 547 failed | **Eased,** rightly where it has peers: serving could be a wrong answer. It also excuses a cluster of one, which the server does not need. Promise 5 and the table of what waits do not name this wait |
| `docs/promises.md`, promise 1 | `unseen` edits take effect though the first site never returns, and backups have them | Stronger, but **it says too much.** Work on a lost shape goes to the inbox, a removal can be void untold (a known issue), and a backup leaves out an unseen freeze or thaw. A large import is no longer saved `unseen`, and the copy's later edits wait with it |
| settlement `convergence/main.rs` | Every edit is stated at level 7 | Same assertions, but **level 6's replacements have left** these random runs, though clusters make them until the upgrade ends |

## Eased, and rightly

| test | what changed | why it is right |
|---|---|---|
| sim `copies.rs`, `note_hold` | A handing back may rest on a server that was behind during the hold, and not only at the reload | The copy cannot know that the time has just come right. It must still have been held for the whole wait, and a scripted test has the race |
| convergence `check_names` | A mending need not name the earlier writes that it wipes | They then count as lost, and their authors are told. Either is allowed here, and `mending.rs` demands the one |
| convergence `plainly_lost` | A write to a returned shape replaces its user's earlier one | The old rule demanded the fault |
| cluster and browser, a rejected freeze | Both shapes are deleted, where one was | The rule changed on purpose. One deletion is now a breach, with its own test |
| `branches.test.ts` | Selects the shape again | A selection now ends with its branch, which is tested |
| sim `planted.rs`, earlier | The search for a wrong `sync` passes over other checks | `Sync` must still fail. Ordinary seeds heed every check |
| `typing.rs`, `attributes.rs`, `panels.test.ts`, earlier | A number no longer becomes a code | The fix was undone. It is a known issue, with an expected failure |
| `mending.rs`, earlier | A lost tie's test became an expected failure | That fix was undone too. See below for its successor |
| cluster `past/releases.rs`, earlier | Cuts a server off only once it has served | Same demands. A cut during its first start is no longer met by chance |
| `harness/keeping.ts`, earlier | Ticks the box by keyboard | **Doubtful.** The missed click was never explained, and a user could miss too |
| promise 5; the minority of clocks; the 5 s; lost work's order of arrival | Each has gained an exception | Narrower words for limits that were already there |

## As strict, or stricter

| test | what changed | verdict |
|---|---|---|
| sim `durability.rs`, `copies.rs` | A plain `saved` needs a site with the edit and its grounds; a handing back goes by the span of ops | Stricter |
| sim `clocks.rs`, `bounded.rs` | Time is judged at each saving; the past counts against the budget | Stricter, each with a planted fault |
| sim `ending.rs`, `copies.rs`, `model::check_freezes` | A fork excuses less; each changed shape needs its own breach | Stricter |
| sim `checks/inbox.rs`, activity `replay.rs` and `take_back` | A missing value is not taken for 0 | Stricter. The simulator still takes it so for a user's own attributes |
| sim `forks.rs`, `verdicts.rs`, `notices.rs` | Follow a changed function and a renamed notice | As strict |
| sim `changes.rs` | Writes off each wiped server through the register | As strict. The same servers are written off |
| the model and both rules for lost work | A void removal removes nothing | As strict, for the new rule. They take the ruling's word for which are void |
| scenarios `deposits.rs` | Demands the effect and the inbox's entries | Stricter. The old one demanded a loss |
| scenarios `proxy.rs`, `missing.rs`; cluster `shown.rs`, `api.rs`; branch `clashes.rs`, `together.rs` | More cases and demands | Stricter |
| scenarios `forks.rs` | Runs with the default pause | As strict. That default fell from 60 s to 3, which weakens the guard against a forking client, and is recorded as a cost |
| cluster `changes.rs`, `machines.rs`, `harness/api.rs` | `--yes`, and a refusal without it; answers are held to `openapi.yaml` | Stricter |
| record, a cut that replaces too much | Asks for level 6 | As strict. Level 7 has its own test |
| `sending.test.ts` | Two checks look at the branch, and not at the store of values | Stricter |
| `elsewhere.test.ts`, earlier | The tab must leave a lone survivor, and get news | As strict |
| `scripts/test`, seeds, `plans` | The larger models run; 60 and 600 seeds are back; one excuse is gone | Stricter |
| `a-fast-clock-beats-later-edits.py` | Loads the library directly | Same speed and waits |
| other harnesses, arguments, wording and added cases | | Same assertions, or more |
| the other promises | Sentences on forks, verdicts, detours and clocks are back | Stronger |

## Expected failures that are gone

| test | what replaces it |
|---|---|
| A second layout opens late | **Nothing** |
| A backup lacks unseen edits | A passing test on processes, **which asks less:** the edits show once their branch is published. The old script would still fail. That is right, since at once they showed without their grounds |
| A restarted machine forgets its answer | A passing test on processes. The script stays, for a rolled-back disk |
| A folder after a rename; a shape twice; a hung machine; a deleted comment; a resting layout; a sister's values; users' names; archiving; a costly query; the inbox's limit; `openapi.yaml` | Passing tests on processes. The hung machine's allows no delay, where the script allowed 5 s. The query's waits 60 s for a digest, where the script waited 8 for an export, with a costlier query |
| A busy cut; `--new` while cut off; one cloning as two forks | Passing scenarios, with scripted copies and no processes |
| A loss on a returned shape; a restored value; a revived tie; a replaced constraint; one deletion in a freeze; a new zero | Passing tests in the crates, with no processes |
| A follower keeps a passing position | Passing tests of the feed, and of reads from a scripted host. **The race on real servers is no longer run** |
| A tie that was replaced unheard | A passing test in `replacing.rs`. Stricter: the tie stays |
| A nudge's checksum; a repeated apply; three laptops; the three of `leaving.test.ts` | The same tests, now passing |
| A formula's attribute on a frozen shape; a ripple into an old edit | The same tests, now passing. Narrower cases are still expected to fail: a check, and 2,100 runs between |

## What came of it

- Done: the promises say what becomes of work on a lost shape, and that a new server waits. The known issues have unseen freezes and the import that waits. The unused follower is gone.
- The excuse for a lone new server is reached only where there are several sites.
- Not done: the simulator's cuts are still of level 6, which its page now says. The late opening has no test, since that would assert a duration. Level-6 replacements are not back in the random runs.
- Later changes had no second reader: seed 2,000,003,413 left its range to be an expected failure, and three browser tests wait for the reload after a sign-out.
