# Data on one leg

**Found by** a tester, with `files-drawio-data-reaches-one-leg-only`.

**How it showed.** A bent line's block and material reached only its first pipe, so the block's release had 2,000 of 7,000 mm.

**Cause.** The import listed what every leg gets: part, system and bore. A pipe of Loft's own that was bent in draw.io had the same list.

**Fix.** `spread_data` lists what is not shared: the label, and what belongs to one end. It runs after the page's hash is taken. Before it, a page that 0.4.0 had imported
would have been taken for a new one, and added twice.

**Test.** `a_bent_line_gives_its_data_to_every_leg`.

**Cost.** The copies count towards a drawing's 128 MiB. Legs that were imported earlier still lack their data.
