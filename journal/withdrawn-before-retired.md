# Withdrawn before retired

**The problem.** A cancellation had to do two things: stop counting the new servers for their site, and take them off the arbiter's panel. The hand-over needs the majorities of two sites,
which a dead new set denies while it counts. So with one or two sites they were retired first, while they were still voters. [Two](bugs/a-voter-that-was-retired-first.md) [fixes](bugs/a-ruling-that-only-the-retired-held.md)
then taught the consensus log to do without voters, and still left a state that never ended: the ruling on no disk but the retired ones', which nobody listens to.

**The rule.** No voter is ever retired. A cancellation, or the abandoning of a site, *withdraws* servers: they count for no site, and go on answering. The arbiter hands over, and then retires them.

That is one path for every number of sites, and for a change that has not overlapped yet too. It deletes the order in the register, the test of whether to revert first, the arbiter's pause after a retirement, and `do_without` in the consensus crate.

| also weighed | why not |
|---|---|
| Keep the order for abandoning a site | Two ways to one end. A withdrawn site's servers cannot save, since their site has no set |
| Retire only once each changing site has the withdrawal on disk | With that site lost for good, the change could not end, and so the site could not be abandoned. Each site instead takes the last step from its register only once most of its own servers hold it, as at the end of any change |
| Let retired voters answer consensus messages alone | They also have to give out the rulings and batches that only they hold, and to start on an empty folder. That is a server |

**The model** (`crates/models/src/retiring.rs`) uses the product's rosters. In every state it asks whether the change would end if all power failed and every server were started. With three servers, one lost disk, and one or two replaced, it has
45,312 and 403,494 states. Retiring at once, retiring whoever the voters are, and a withdrawn server that stops each fail in four steps. Its first form kept how much of the log each disk held, and did not finish in eight minutes. Only who has all of it matters.

**Cost.** One more ruling. If all power fails between the cancellation and the hand-over, and the new servers are dead, they must be started on empty folders. Before, the others went on unaided in that one second, though not in the second before it.
An order that 0.3.0 has stored and not yet obeyed is ignored, and must be given again.
