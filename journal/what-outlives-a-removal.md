# A replacement must not outlive a removal

## The problem

Ops name identities. A turn, or an equation that needs room, ends a constraint and makes another with its id. A colleague's removal that has not heard of this names the old one, and does nothing. Model testers saw a removed relation come back three ways, with no notice. Either edit may come first, the removal days later, and the replacement may be accepted by then.

## Options

| option | outcome |
|---|---|
| The arbiter rejects a replacement of what has been removed | It covers one order only. No verdict is taken back |
| A removal carries the id, or leaves a post for a server to act on | Every removal pays, and it cannot know which will be needed. Not built |
| A line of descent in the layout: a removal ends all of the line, and a replacement needs a living member | It is right on every copy at once. It needs a field in snapshots, patches and digests, a rule for keeps in settlement, and one for when a line may be forgotten that commutes. Not built |
| The old check stays, hidden, as the relation's anchor | Every reader must hide it, and it does nothing for ordinary constraints. Not built |
| **The replacement says whose heir it is, and a server removes an orphan** | Chosen. Only turns and making room pay. The removal is an ordinary edit, so keeps, the record and the activity need nothing new |

## The rule

The author's copy finds the heirs: a constraint or check with the id of one that the edit removes, if the edit moves one of its shapes, or if it is a relation that says the same. So a script's turn counts, and a new gap does not: somebody typed that. A constraint that only enforces relations has none, since it goes with its check.

An heir is an orphan if a removal of a forerunner misses, or if its forerunner had gone when it came. Three guards keep a server from removing what nobody meant to:

- A removal that finds its target orphans nothing. Otherwise removing one of two rival heirs would take the other.
- An edit that [replaces the forerunner](bugs/two-replacements-left-no-tie.md), or gives the id again, is a rival, and no removal. Otherwise a new gap could be rejected for the turned constraint, which would then go too.
- A forerunner that was rejected, or that has a living namesake, was not removed.

What a layout knows of heirs depends on the order of arrival. Like the list of removed identities it is in a server's own checkpoint, and in no digest.

## What it costs

A proviso of a few bytes for each turned constraint, at level 9. Up to 131,072 pairs in each copy, about 6 MB. The heir stands for up to 5 s, and is no problem meanwhile.

It is missed if the arbiter's server had either edit only by a patch, or after 65,536 later heirs.

## Relations from 0.6.0 are still not converted

A conversion would now be safe under offline removals, since its new check would be an heir. It is still not built, and `relations/keyless.rs` stays:

- A cluster at level 8 makes relations with no key, so this release must pair them anyway.
- Releases and frozen shapes cannot be edited. Every comparison with an earlier release would list each converted relation as changed, and a restore would bring the old form back.

Their removals now hold, by the rule above. A lost move through one is still not told.
