# A second reading of what has no fix

This is a model's reading, of arguments and fixes that other models wrote. It covers each promise that 0.4.0 had weakened, and each fault that it admitted outside its known issues.
"Fixed" rests on the fix's own note and named test, which I did not run again. "Shown" means that I ran it on real processes, by a new script in `tests/faults/open` whose control passes.
All that is open, or has no fix, is in the README's known issues, unless a row says otherwise.

## The arguments

| claim | do I agree? |
|---|---|
| [A fast clock offline](a-fast-clock-has-no-fix.md) can make the earlier write win | **Yes.** Both runs show 50 at the write and 100 at the return, so correcting the time afterwards cannot help. That closes the first argument's gap. One slip: scaling puts the write at 30 s, which ties with the colleague's. Put hers at 40 s, and scaling is wrong in the second run |
| So can [suspended or racing servers](../no-edit-from-the-future.md) | **Yes,** with the clock going wrong in both runs, and only where every clock of the machine errs alike |
| One slow clock of five sets a site back | **In part.** Some run with a wrong minority must be unfair. That it is this one, and not the one with four wrong clocks, is a choice. So "a minority of wrong clocks changes nothing" cannot be kept, and now points at the limit |
| A site that is behind must hand back a right clock's edits | **No.** It must not save them. It could hold them, as the note itself says. And handing back does lose something: their priority, which promise 5 keeps |
| [Bad memory](../three-things-a-server-cannot-know.md) can give a wrong read | **Yes,** for some window. The hour is a cost |
| A lone server's old folder rules alone | **Yes,** as long as a lone server must start unaided, and may grow |
| Six servers cannot rule after a power cut | **Yes,** for two at each site, under any protocol. Seven wait by choice. The manual again called that impossible, and no longer does |
| A layout that [loses five of nine](a-rebuilding-that-waited-for-the-past.md) cannot be mended | **Only under this protocol,** in which any five commit. The table of what waits promises verdicts only to six. If a verdict took six disks, four survivors that had not restarted would know every one. They would still need somebody's word that the five are gone |
| A power cut just after a cancellation must wait for the dead newcomers | **Only under this protocol.** Once they are two of six voters, it holds: the two that go back can be at different sites, which is covered. That they vote by then is a choice, which the note does not defend |
| The third wait in that note | It claims no proof, and has none. It is open |
| After [an unseen rollback](a-sync-after-an-unseen-rollback.md), `sync` must wait | **Yes** |
| Such a server [must serve without the edit](three-reads-that-stay-wrong.md) | **In part.** It must count towards saving, or promise 5 fails, so promise 6's "does not acknowledge" cannot be kept. But it could store its neighbour's batches and serve no copy itself, which the note does not consider. That would keep the promise's other words and help nobody, since the neighbour lacks the edit too |

## The promises

| promise | state |
|---|---|
| A copy saves though its site dies | [Fixed](saving-unseen.md). Its edits show once that site is back |
| Copies agree a few seconds after a fork | [Fixed](one-cloning-that-counted-as-several-forks.md), and the words are back |
| No edit is saved far ahead of the time | [Fixed](a-slow-clock-that-pushed-the-time.md) |
| A freeze changes only with a breach | [Fixed](mendings-that-hid-a-breach.md) for both seeds. The README has later cases |
| Forked edits get the right identities | [Open](two-seeds-that-stay-open.md) |
| A clone shows its own saved edits, and calls only those saved | [Fixed](a-fold-that-forgot-the-prints.md), and the words are back. Open for a new run with no stored copy |
| The later edit wins, whatever the clocks | No fix, and I agree. The three sentences that were dropped are back |
| Bad memory, and a lone server's old folder | No fix, as above. The second is shown |
| A slope keeps its length | [Fixed](slopes-that-keep-their-lengths.md) |
| The earlier of two equal writes is not called lost | Open. [The argument](../three-notices-that-were-wrong.md) holds only while an edit names one write for each value |
| Nor is a write that its own user had replaced | Open. "Cannot be avoided" holds only for a bounded past |
| An old history is whole | [No fix](what-an-old-folder-cannot-know.md), and I agree: the bytes are gone. Shown |
| An identity that two edits claim goes to neither | [Open](../an-identity-for-neither.md) |
| A site shows only what its majority holds | [Fixed](a-survivor-that-showed-too-much.md), and the words are back |
| A hidden import moves nothing | [Fixed](ties-that-nobody-could-see.md). It can still give an older shape a zero |
| A stored copy has every tab's saved edits | [Open](three-reads-that-stay-wrong.md), with a design |
| A verdict is final, and has its reason | Open, in the manual only. A definition that gives up its identity is still judged again. `unknown` after the upgrade to 0.4.0 or a rebase is for want of a record. I found no attempt and no proof for either |
| Every write is watched for loss | No fix for writes from before 0.4.0, which name nothing that they displaced. That is my own argument, and the limit is in the manual only |
| The arbiter's budget sets the reach | Open, by [a choice](../the-smallest-disk-sets-the-reach.md). Shown |
| Any export can be verified | Open for a PDF and for a release's name, in the manual only. Not tried |
| `sync` waits for servers that were given up | It was back before 0.4.0 |

These sentences were only lost when the manual was halved, and are back:

| sentence | checked by |
|---|---|
| No timer or disk budget changes the result of a cut-off site's edits | The rule for cuts. **A modified client can break it,** by the claimed identity above |
| A running author hears the verdict | The simulator's check of verdicts demands it |
| After a fork, verdicts wait for both sides | [Its note](verdicts-after-five-seconds-in-doubt.md) and scenarios |
| Detours work with a server down at each site | That is the fault `lasting-detour` |
| A release is refused whenever `sync` waits | Run, with one server down and its neighbour restarted: refused after 20 s |
| The content security policies | Run, on nine addresses |
| Nothing from a copy or relay stops a server | Two fuzz targets |
| A change needs its author's role when it is made | `write_as` guards users, releases, the roster and the directory |
| Only proof counts against a user | The audit records only signs that are proof |
| A backup is private, and named once fsynced | Run for its mode, and `Replacement` for the order |
| A killed run loses no notice | `notices_that_a_killed_run_had_yet_to_print_are_printed_by_the_next` |

The manual also contradicted itself, and two sentences are now narrower, with no change to the program. Promise 5 says that a cut-off site needs room on its disks, and cannot publish or import through the API.
The rule for lost work is free of the order of arrival only within the reach.

## The admitted faults

| fault | state |
|---|---|
| Five process tests that failed under load | The two that hung on a copy [have a fix](saving-unseen.md) for their likely cause. The flood's [is the test's own](checks-that-could-not-fail.md). The `sync` and the take-back are open |
| A script's slope changes its length | Fixed |
| A hidden import's ties | Fixed |
| A drain gives up saved edits | [Fixed](a-drain-taken-for-consent.md) |
| Two edits with one identity | Open |
| A read after an unseen rollback | No fix that helps a reader, as above |
| Five of nine lost; a rebuilding that waits for a patch | The first stays under this protocol. The second is fixed, but for the third wait |
| Advisories never checked | Open: [the databases were out of reach](../advisories.md) |
| A laptop's fast clock | No fix, and I agree |
| Two tabs' stored copy | Open |
| A copy whose site dies | Fixed |
| A grown cluster's first folder | No fix, and I agree. Shown: two locks that clash were both accepted |
| Bad memory | No fix for a moment. The hour is open |
| Copies that differ for a minute after a fork | Fixed, down to seconds |
| A freeze that changes after a fork | Fixed: the checker no longer lets a fork excuse that in the layout at rest |
| A take-back's 16-bit checksum, and its sums | The first is [fixed](a-nudge-that-passed-by-its-checksum.md). The second is open, and shown |
| A loss with no notice | [Open](../one-rule-for-lost-work.md), after two tries in the model |
| A forked edit that moves 32 times | Open |
| A print of 64 KiB | [Fixed](a-print-of-the-beginning-alone.md) |
| A laptop that does not open | It opens after 10 s. With no stored copy, its edits are set aside and not saved. Open, and shown |
| An honest writer who is suspected | It now saves. That it gets no news is open |
| A site whose time is behind | Partly a choice, as above |
| A heal that overruns a disk | Open. Shown for the log: 101 MiB under a budget of 64 |
| One full disk shortens every reach | Open. Shown with a small budget in place of a full disk: a shape rested at 50, and not at 150 |
| Stalls that were never explained | Open |
| A power cut after a cancellation; one that 0.3.0 stored | The first stays under this protocol. The second is open |
| A scrub that restarts every server | Open, with no known trigger |
| Many imports at once | Open. It costs only time |
| Invitations that anybody can use; stored copies in the clear | Open. Both shown, the second for a client's folder |
| Limits on signing in | The 16 are fixed. The 512 connections and the 12 hours are open |
| Two false notices | Open |
| The activity blames the wrong edit | [Fixed](a-label-that-was-said-to-move-a-shape.md) where an overdue edit carried the keep. Otherwise it still guesses the last, which I did not try. A removal in mid-drag is open, and shown in 10 drags of 10 |
| History that goes with one disk | Open |
| Verdicts of a failed import | [Fixed](verdicts-on-what-never-showed.md) |
| Saved edits that are called unconfirmed | [Open](three-reads-that-stay-wrong.md), with a design |
| An export that is too large to import | Open |
| A new tab that ignores **Work offline** on plain HTTP | Fixed before 0.4.0, by reading: the choice no longer rests on a lock |
| An old history's ends | No fix, and I agree |
| The busiest layout's delay at 5,000 copies | Open, and not timed again. It costs only time |
| A copy that grows | Open, and not measured again |

## What has no script

Bad memory and the scrub need a fault inside a process. Lost history needs a server that holds an edit and never shows it, which I could not think how to arrange from outside.
A site that is behind hands back only after a minute. A disk that fills needs a small file system, an old branch step needs 0.4.0, and the routes of edges need draw.io.

**Two wrong guesses.** The control of the lone server's script failed at first, which looked like a new bug. I had given it the file that `loft up` keeps for its nodes, which growing does not rewrite.
And a lone server that starts cut off with its date an hour ahead did not beat a later edit. It takes both of its clocks running fast.

Each of the 22 scripts showed its fault in 20 runs of 20, in at most 40 s. The one with a fast server first could not start in 1 of 20: a killed process had left a semaphore that stopped the `faketime` command. Both scripts on clocks now load its library directly.
