# Three things that a server cannot know

Each of these was a known issue, and is now a [limit](../docs/promises.md#what-no-program-can-know). Each argument gives two runs that look the same to the program, within the faults that are covered, and that need different answers.

## That its memory is still right

Let a server make any check, and then send a value. In one run nothing happens in between. In the other, a bit changes after the last check has read it: in the layout, or in the answer before its checksum is made, or in the result of the check.
The program has seen the same in both, so it sends in both. Checking twice only moves the last check.

Another machine could tell, by comparing its own answer. But a site may have one server, and must open copies and answer reads while it is cut off, so an answer cannot wait for a second. Where there are two, the reader's own memory can change after it has compared them.

So what can be bounded is how long damage lasts, and whether it reaches the disk. [The scrub](the-scrub.md) does that for the live layout. A release is compared between servers before it is acknowledged, and an export that syncs between two layouts.
This argument covers only the time until the next check. It does not say that the checks could not be more frequent: that is a cost, of one core for the time of a start each.

## That its cluster has grown since its folder was copied

Copy a lone server's folder and cluster file. In one run the machine then dies, and the copy is started elsewhere. It is the whole cluster, and must serve. In the other the cluster grows, and then the copy is started where no peer can reach it. It must not rule.
The bytes, the clocks and the silence are the same. Growing cannot have changed the copy, which the cluster did not have at hand.

A person could be asked at each start from a copy. But a machine's snapshot does not show as a copy, so they would have to be asked at every start of a lone server, which could then not come back from a power cut unaided.
[The other ways out](bugs/a-lone-servers-old-folder.md#why-the-rest-has-no-fix) fail too. A cluster that began with more than one server is not affected, since no one folder of it is a majority.

## That it has forgotten no verdict

Three promises meet: verdicts go on with one server down at each site; a minority of each site's disks may go back in time with no trace; and a verdict is final.

In one run a-3, b-3 and c-3 are down, and a definition is accepted, as it must be. All lose power, a-2, b-2 and c-2 go back to before that, and the second and third server of each site start. In the other run nothing was defined and no disk was harmed, and the same six start.
They have the same bytes in both. If they accepted a definition that clashes with the first run's, that run would have two final verdicts that clash once a-1 is back. So six must wait in both. That holds for any protocol.

Seven must wait under this protocol, where any five of nine commit: a-1, a-2, b-1, b-2 and c-2 hold a ruling, a-1 and b-1 stay down, and the other three go back.
That is not so under every protocol. One that needed six disks for each verdict would leave a witness among any seven, since only three can go back and two are down. But it would give no verdict with a site cut off and one more server down, and would always wait for a sixth disk.
So the step from seven to eight is a trade, and only the step from six to seven is a proof.

The wait has an end that needs no lost machine: start a missing server on an empty folder. It is then the lost disk of its site, so by the same promise its neighbours are whole.

## Checked by a second model

- **Memory** holds: some window remains. That it is an hour long is a cost, and no part of the proof.
- **The grown cluster** holds. It is one case of old copies of a majority of any earlier roster, and the only one that takes a single folder.
- **Six servers** holds for two at each site. It does not cover two whole sites, or seven servers, which wait only because any five may commit. The trade is also cheaper than said above.
  A protocol that took five disks within two sites, or else six, would leave a witness among any seven, and would still rule with a site cut off and one more server down.
  It would give up only verdicts with four servers down across all three sites. So the wait of seven is a choice, and the manual now calls it one.
