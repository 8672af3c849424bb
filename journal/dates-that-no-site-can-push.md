# Dates that no site can push

## The problem

One time did two jobs. It ordered edits, for which it must never fall and must follow the newest edit. It also dated and expired
things. A site that booted cut off and two years ahead saved one edit, and after the heal every server's time was two years
ahead for good: the history expired, releases were misdated, and every writer was retired. Tokens went by each machine's own clock,
so the wrong site also signed its users out.

## Options

| option | why not |
|---|---|
| Refuse or restamp edits from the future | A saved edit never changes, and the cut-off site cannot know that it is wrong. |
| Let the time stand still until the date catches up | For two years, concurrent edits would be ordered by counting, and an offline laptop would always lose. |
| A cut-off site does not believe its clock for stamping | It penalises the usual case, in which the clock is right, and a modified client can still push. |
| Each server dates a row when it records it | Servers would disagree, and one that catches up would be an hour out. It needs a new history format. |
| A second time, and a table from one to the other | Chosen. |

The **date** is the highest time that a majority of the servers at a majority of the sites have reached. A server that has not been
heard counts as 0, which makes "too few heard" and "take the earlier" one rule. Order is untouched.

The **calendar** is one key of the register, so every server and backup has the same. The arbiter adds a row when the newest edit's
lead over the date changes by more than 15 s. On a cluster whose clocks were never wrong it stays empty and costs no ruling.

## What was not obvious

- A row cannot start at the first impossible time. A laptop that is offline goes on with the old lead, and would be dated two years
  back. It starts half-way between the two leads.
- The lead also shrinks: after a restart the time resumes from the newest edit.
- Expiry must not use the present lead. The history is told the lead that held 400 days ago, so a wrong row can only delay expiry.
- With two sites, one that is decades behind makes the date so too. A row noted then would have claimed to be decades old, and
  expired everything. A row is never older than the edits before it.
- At the cut-off site itself, the newest edit is no lower bound for the date, because that site has just pushed it. The last cut is.

## Seen

On `loft up` with three sites of three and a relay each, one site was restarted cut off under `libfaketime` at +730 days. A user's
token still worked there. After the heal, the earlier history was whole at every site, the edits made under the wrong clock and
after it were dated within 15 s, and so were a release, a backup, and an edit in the cluster restored from it.

## The history in a backup

Segments are copied as they are, but their lists of batches and rulings belong to the old cluster, whose ruling numbers the new one
uses again. One shared placeholder would not do, since a wiped server stops copying once its gap is covered. So the restored
cluster starts with one batch for each segment. Segments that are ahead of the backup's layout are rewritten without the later edits.
