# Edits that cost more than their bytes

**Found by** the model testers `access`, `files` and `upkeep`.

**How it showed.** An edit of 2 MB was saved, and then took every server past its memory, again at each restart. So did a definition or check with an endless list of
shapes, and a 30 MB import whose constraints computed 300,000 long texts. Two laptops that each added 200 MiB offline made a layout that no new client could open.

**Cause.** A node decoded an edit in full before it counted its parts, and judged it by its deflated length. The layout's size counted written texts, and not computed ones.
A snapshot had a limit of its own, which no author can enforce.

**Fix.** `bounds.rs` holds a new edit to 4,000,000 parts and a bound on its decoded size while it is read. A saved edit is read within the old limits, since it must open for ever.
Computed texts count, and an author stops computing them once the layout is far past its limit. What a node sends to a copy or a peer has no limit on the layout's size.

**Tests.** `crates/layout/tests/limits.rs`, and `crates/wire/tests/wire.rs`.

**Cost.** An edit may have 4,000,000 parts, down from 12,000,000.
