# Copies that read a standard, and tags

Of eight pasted skids that read one standard's bore, one followed when it changed. A clip had only the constraints that named nothing outside it.

## Which constraints come along

| rule | result |
|---|---|
| All that name a copied shape | A two-way tie joins the copy to its original's neighbour, and pulls it back on top of the original |
| Those that compute something copied just now | It depends on who wrote last, so two copies of one skid would differ |
| Those that can adjust only what is copied | Close, but the editor puts labels, fittings and branches on things in just that way. A copied valve would ride on the old pipe |
| **The same, less those attachments and any pipe's end that touches what it reads** | Chosen |

A check adjusts nothing, so every check only reads. Copying the standard itself would then have doubled the checks of every skid. So a check comes along if its first shape does.

A place is shifted and a limit is not: `U.x := Wall.right + 600` becomes `+ 2600`, or the copy would land on its original, while `U.x >= Wall.right + 600` is as true a rule for the copy as it stands.

## How a clip names the standard

By its id, a paste into another ship would take any shape called `Std`. Kept in the editor's memory, it would be lost between two tabs. So the clip has the standard's origin, which requests could name already, and which a sister ship shares.

## What a tag is

No attribute meant that. Ids that the editor makes are no tags, and people type `P-101` as a label.

| | |
|---|---|
| Every label | Each second "Sea chest" would stop a release |
| Only a new attribute, `tag` | Exact, but the label that an engineer has just typed and pasted would go unwatched |
| **`tag`, or else a label that has a tag's form and is no part number or size** | Chosen. It can be wrong for a model's name, such as `NB50`. That gives a problem too many, and a `tag` ends it |

Shared tags are found by one scan of two columns, in the first part of the search for problems.

## Repeat from a script

A repeat is more than its clip: the editor then seats the copies on the pipes under them, ranks them, and keeps their rows together, in further edits. So it could not be a `Request`, which `authoring` would have to carry out below the editor, and a second copy of that logic would drift. The client and the API run an editor with no screen on a clone of the layout, and send all that it did as one edit. A test holds the two results equal. The price is the clone and the editor's index, for each request.
