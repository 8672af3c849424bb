# Plans among colleagues

The property test of plans had two people who took turns. From seed 1000 on, half of its steps are of new kinds: a turn of the whole layout, work by both offline with or without a freeze, a branch that is published
over live edits, and a colleague's edit between a preview and the consent to it. Older seeds give the histories that they did. Its turn is a batch that swaps the axes, and not the editor's own.

Seeds 1000 to 1235 checked 562 publications, 463 take-backs, 392 consents, 102 restores, 43 applies and 9 mendings. Twenty of them broke a rule.

| seeds | what showed | outcome |
|---|---|---|
| 1028 | A turn that a freeze kept out lost a check. That showed a derived id, and replacements were paired by the given one | Fixed, for constraints too: `a_tie_that_shows_a_derived_id_is_replaced_under_that` |
| 1034, 1096, 1221 | A freeze names the writes that it pins. If it is rejected, they are lost untold | The history `rejected-freeze` |
| 1081, 1210 | A new live tie makes one of a branch's writes displace another, and no question names that | The history `tied-meanwhile` |
| 1107, 1141, 1232 | A frozen shape's values went with it, and only the breach was told | The rule was too strict: a mending brings them back |
| 1060, 1067, 1135, 1143, 1168, 1217 | Two live turns left a value or a tie as it was, and publishing did not ask | Too strict |
| 1014, 1078, 1102, 1206, 1040 | A turned slope changes an x, and a turn names every shape | Two older rules had to learn of turns |

Of seeds 1236 to 1259, which came next, the first left a check turned under a freeze that arrived second. [That is fixed](a-turn-that-left-its-checks-turned.md).

Seeds 5000 to 5439 checked about 1,000 publications and 850 take-backs. Eight broke a rule.

| seeds | what showed | outcome |
|---|---|---|
| 5007, 5241, 5323, 5335 | A late freeze left a constraint turned | [Fixed](a-constraint-stayed-turned-by-chance.md) |
| 5144, 5190, 5324 | A new live tie displaced a branch's value | [Fixed](tied-meanwhile.md), but for 5144 |
| 5187 | A turned shape was deleted, and restored from an earlier release. Taking back the turn did nothing | Right, since the shape was where it had been. The rule `distance` is too strict there, and is unchanged |
