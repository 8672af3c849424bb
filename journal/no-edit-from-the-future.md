# No edit from the future

**Problem.** Nodes took any time that a client sent, up to the year 2112. One modified client could push the cluster's time for good, and a tab whose date was set ahead did it by accident.
[Never reissuing](never-reissuing.md) had accepted that, because the only other choice then seemed to be making the edit again.

**Rule.** A node takes a client's edit only if its time is at most the node's time plus 5 s, or one more than the newest edit there. Otherwise it holds the edit and says so.
The copy waits for a minute, and then hands it back. Peers' batches are never refused.

| choice | why |
|---|---|
| The node holds the edit, and does not close the connection | A closed connection sends the copy round every node and site for a minute, with no feed. The queue for spares did the holding already |
| The copy really waits, even for an edit that is a year ahead | The node may be the wrong one: a server that has just woken is behind for 20 ms. And the edits of the site that told the time may be on their way |
| The HTTP API refuses at once past a minute | Its caller still has the request, and its time limit is shorter than the wait |
| A server checks a relay's edits again | A relay counts on from the furthest of its readings, so it can be a little ahead. A client that added 5 s to that would gain the difference with each edit |
| A relay that is over 1 s ahead drops its queue and asks the time again | One edit would otherwise hold up all its copies. No client can cause this, since the relay applies the rule first |
| The copy gives up only once it has reloaded | My first plan was to give up at once. Until the reload, each new edit counts on from the early one, so somebody who kept working would wait a minute again and again |

The simulator's copies now have a second clock, which can jump with the first. They wait for 2 s, so that a run can end.

## What no rule can fix

Five known issues said that the earlier of two concurrent edits can win. Each is a case of one argument.

A party must stamp an edit at once, by what it has seen: its own clocks, and the messages that it has had. Take two runs in which it sees the same, though the true time differs by an hour.
It gives the same stamp in both. In each, let a colleague whom it cannot hear edit the same value with a right clock, at the half hour between. Servers then receive the same bytes
with the same stamps, and can be made to receive them at the same moment, by healing the cut later than both. So the same edit wins in both runs, and in one of them it is the earlier.

| the issue | one run | the other, which looks the same |
|---|---|---|
| A suspended server tells an old time until it hears its site. Two of three stay behind while cut off | The machines stood still for an hour, clocks and all | Nothing happened. Or, if the dates then leap, they were set wrong. A third server that ran on looks like one whose clocks both jumped |
| An offline copy's clock runs fast, or a tab's date is set ahead | Its clocks gained an hour | An hour passed, or it slept for one |
| After a power cut, one slow clock of at most five sets its site back | The outage was long, and that clock stopped | It was short, the other four are ahead, and the four that are down are right. In both runs a minority of the nine is wrong |
| Of two servers at a cut-off site, one has both clocks fast | That one raced | The other stood still |
| Both clocks of a lone server jump | They jumped | It was paused |

**Where the argument stops.** It shows that no rule is right in both runs. It does not show that today's choice is the best one in each row.

- A party could refuse to stamp until it has heard most clocks. That gives up saving at a cut-off site, or offline, which matters more than fairness.
- The first 20 ms after a suspension could be closed by asking a peer before each stamp, which puts a round trip before every edit is shown. A boot clock that counts suspension would close it where the system has one, but not for a paused virtual machine.
- In the third row, four wrong clocks are less likely than one, and the median of those in reach would be right more often. It would also let [three wrong clocks of nine](bugs/three-wrong-clocks-of-five.md) push the time for good,
  where one slow clock costs fairness only until a sixth server is heard. So that is a choice of which run to be wrong in, and today's takes the smaller harm.
- The second row is now bounded: such an edit is saved only once its time has nearly come, and otherwise handed back. It can still beat what colleagues did between its making and its saving.

The manual states one limit in their place. I first wrote it as "if most clocks in reach were wrong", which the third and fourth rows make false: one of two at a site is enough.
Their tests, which were expected to fail, now demand that the error is bounded or ends.

## Checked by a second model

The conclusion holds, but the argument as written has a gap. After the heal its two runs no longer look alike, since in one the party's clock is an hour out, and a rule could correct the stamp then.
To close it, let the clock go wrong in both runs: before the edit in one, and after it in the other. For a suspension it covers only a machine whose every clock stood still, and the third row is a choice, as said above.

The limit understated the harm. When a site's time is behind, a copy that has counted on rightly is now in that site's future, and its edits are handed back. The manual now says so.

**One such case needed no wrong clock at the time.** A cluster whose time had once been pushed a day ahead was stopped for 80 s. It went on from its newest edit, so an edit that a copy had made meanwhile was
80 s early, and came back `unconfirmed`. After a night, that would be a laptop's whole evening.

| option | verdict |
|---|---|
| Take edits up to the date plus the calendar's lead | Relays would need that bound too, beside the time |
| **A starting server counts the date's progress since the newest edit** | Chosen. It stops 20 s short, since the calendar's lead is only that exact, so a restart never gains on running peers |

Clocks that were behind and are put right during an outage look the same, and so push the time by their error. That costs only fairness. Over 90 days it is not counted, as with a copy's sleep, so clocks that were reset to 1970 push nothing.
