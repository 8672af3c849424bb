# A reading of rounds, paced feeds and a part's papers

A model that wrote none of these changes read them, from `e278fe5f` to `02ab00e3`, and also `917b9090` and `f77b4f51`. It asked whether any can lose an edit or give a wrong answer, and whether each changed test is as strict as it was.
**It is from reading,** but for the runs at the end. It found no loss and no wrong answer. No stored format changed.

## Tests that changed

| test | conclusion |
|---|---|
| The simulator's inbox rule, `was_given_up_beyond_reach` | **Weaker.** A seed showed a missing notice, and the check now excuses it. The system is unchanged, and the README lists it. At first any rejected tie was an excuse. Now only a settled one is |
| `delays`, in calm | The limit is still 50 ms. But it gave 50.2, and **the dice were then changed**: answers to probes have their own. So the limit has under 1 ms to spare, and other dice can miss it |
| `every_promise_holds_under_a_load…` | The new script changed 10,551 of its 20,004 lines, to leave fewer problems. **It was put back** with `--flat`, which gives the old bytes |
| `delays`, with a beat | It asks for three fifths of the packets, in place of half, and for under 1,500 a server. The old build had 3,568 with no beat, so it was allowed 1,784. Stricter |
| `delays`, on a host that takes few packets | It had to fail, and now passes at the same limit, with no disconnect and four more counts of copies. Stricter |
| The fuzzers' server | It now keeps deadlines for 9 ms after each tick. With rounds, each fsync had cost a whole tick. Its assertions and counts are the same |
| Relays' plans, in the directory, on processes and in the browser | Their crowds follow the new rule of 250 copies. The browser's still had 101, which brings no relay, until this reading |
| A relay's interval, and a busy server's room for copies | They have the new constants, and are as exact |
| Seeds | No count, range or limit changed. Three in five copies now doze at once |
| `a_slow_beat_falls_on_every_quicker_one` | Deleted with the wall clock that it tested |
| `ships.rs` | Scripts with and without a specification may now differ in `y` and `dy`. That is the change that was meant |
| `together.rs`, `equals_reference.rs`, `kept.test.ts`, `damage.rs` | They do more. The pastes have no freeze, so they never give a gap in place beside one |
| The tests of `917b9090` and `f77b4f51` | Both are new, and no other changed. The first fixes the status, and not the simulator. The pause at each 512th read ends once the lane is idle |

The checks lost no step. Examples are now only linted, and none has a test. Tests in real time now run at `opt-level = 1`, and beside the seeds.
Each wait that left the list has a fix and a test. The rescued copy that was offered again has only a likely cause, as [its entry](bugs/a-rescued-copy-that-was-offered-again.md) says.

## The code

- **A part's problems.** Each kind names only shapes within the four steps, or by a mount, a double, a freeze or a passage. Checks, tags and twin names are still searched whole. No answer is remembered beyond one borrow of the layout.
- **A part's paper** skips the checkup only if both layouts give the same bytes. A release takes its problems from the state that it names.
- **Another user's folder** goes to whoever opens it, even with no role at the earlier cluster. They could read its files anyway, and the manual says so.
- **Rounds** delay the log's task, and all word of what is held still follows its fsync. A server does not rest with records waiting.
- **A dozing connection** is excused only what the first has brought. Anything else that it is sent ends it.

Two faults were fixed before they landed. A connection that dozed and then became a first could abort its server at the next patch. The API's own link never answered a probe, so its feed would have come every 50 ms.

## Runs

| with rounds and paced feeds, before `02ab00e3` | |
|---|---|
| One client of 0.5.0 and three new ones, 4,500 edits, each of three servers paused in turn. Once with servers of 0.5.0, and once with new ones on those folders | All digests agreed. Both programs gave the same bytes for the whole export and for a part |
| The fault test under load, with its old script | 3 of 3 passed |

With paced feeds alone, all 23 scripts of known issues still showed, and the browser's crowd of 251 passed three times. No run mixed servers of both versions, or showed that a connection dozed.
