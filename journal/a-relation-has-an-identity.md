# A relation has an identity

## The problem

In [0.6.0](relations-that-look-like-loops.md) a relation stored nothing of its own. Its check found its constraint by the attributes that both named, and the bounds' formula was edited as text. Model testers lost rules in five ways, and made a server edit for ever.

## Where the identity is stored

Undo, paste, turns, branches, graves, freezes' blueprints, plans and files all make a constraint again from its text. So what matters is what survives that.

| option | outcome |
|---|---|
| The constraint names its check's priority, in a new op | Each of those gives the check a new priority, and would need code to follow it. Not built |
| A field in the template, the request and the JSON | The same idea as the chosen one, through some hundred places that build a definition, and a new form of every stored piece. Not built |
| A label that the lexer skips | Programs that read exports could no longer parse them. Not built |
| **A key as a term that comes to 0** | Chosen. It is carried with no code, and read once for each template, into two indexes. Its checksum tells it from a typed number |

The key was first drawn from the writer and the time. Then a branch showed other texts than the same edits made live, and **Unlock** changed a relation that it had only restated: three tests failed. It is now drawn from the id and the words at its birth, and stays through turns. Two relations with one key then say the same, and go by their shapes and ids.

Bounds have keys too, but their formula names none: it is a function of the bounds on its body, and is compared with that as a set of limits, each a set of terms.

## The check is never replaced

A removal names the check that its author saw. If anybody replaces that unheard, the removal does nothing, and no verdict can help once the replacement is accepted. So:

- Making room for a new equation replaces only the other's constraint.
- A check no longer gets more slack when its constraint changes. A miss of up to 0.5 mm is instead compared with the roundings of the constraints in force, when it is read.
- An equation of three adjustable terms has a check from the start, since it is such ones that make way.

A turn still replaces the check, as it does any constraint. So does making room with an ordinary constraint that a script defined. A record of removals by key would cover both, but would grow for ever.

## Repairs

The layout could derive the formula itself, and then no server need clear up. But settlement works out keeps from removals, and a formula that changes with no op has no place in that order. So the arbiter's server still repairs, by the authors' own code.

A repair may start to enforce a bound that is broken, and so move a shape. It does not for one without a key: 0.6.0 left a rejected bound watched, and an upgrade must move nothing.

## What is not built

- **Rejecting a new relation whole.** Its check would be a second rejection with an inbox entry of its own, and restoring only one of the two makes half a relation. It stays watched, its author is told, and it is a problem if it is untrue. Two bounds that are added at once both come to push.
- **Converting what 0.6.0 stored.** Only an edit could, which would replace checks under offline removals, and can touch neither a frozen shape nor a release. So `relations/keyless.rs` still reads those pairs, by their ids and marks. One gets a key when it makes way for another, or outlasts a deletion.

## Wrong guesses

- That a bound whose formula is removed by its id, and not replaced, was meant to go. A restore removes a formula and puts a lock in its place.
- That a shape with no relation's check has no part in one. The editor then missed, in its history, the constraint that a deletion made anew.
- That an undo which removes a constraint means its relation. Redoing a deletion took the check along.

## What it costs

Each restated equation has a template of its own. An export has 22 more bytes in each of a relation's lines. No op or snapshot has changed, but 0.6.0 would not pair the new texts, so keys wait for level 9.
