# A definition that was on record twice

**How it showed.** In three seeds, a copy reported one acceptance twice in the same microsecond, as its own and then as a colleague's.

**Our wrong guess.** Verdicts reach a user from the feed, from a reloaded layout and from the record, and only rejections were remembered. So we expected two of those paths to have met. Both reports came from one ruling.

**The cause.** A reopened copy puts its folder's edits beside a twin's, unless the layout shows that it has had them. The definition had been removed before its verdict, and a mended layout has no list of removed identities. So it was made again, and awaited two verdicts. The removed constraint also came back on that copy.

**The fix.** A definition that has ended and awaits its verdict is a trace of its edit. All verdicts also pass one gate now. That needs no memory of acceptances: an own one passes only while it is awaited.

**Beside it.** Another seed had a definition rejected as `missing` with all its shapes there. A mending had restated a tie between two doubles, which a freeze knows only by their line, as a tie of one shape with itself. A check of that kind came back as nonsense. Both are now left out, and named.
