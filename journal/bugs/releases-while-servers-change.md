# A release while a site's servers change

**The problem**, found by reading. A release counted only a site's old set, and a change waits for newcomers' files only at its
first step. So a release named after that step was known to be only on servers that were about to be retired, and nobody asks a
retired server for a file. A newcomer usually computes the snapshot by itself, which is probably why no loss was ever seen.

**Options.** The arbiter could wait for files again before the last step. But a report that says "I lack nothing" can be older
than the release, so reports would have to name a register version, and the last step would have to be conditional on it. Or the
release could count both sets, and be named by a compare-and-set that includes the roster. I chose the second: it changes no
message. Its price is that a release is refused while a majority of a site's new set has not started.

# Two ways to make copies differ

I tried both on three simulated servers. With two edits under one number, one server's live layout differed. With a definition
on an attribute that a concurrent edit adds, one differed in one of three placements of the authors. I expected `loft status` to
show that. It cannot: the trailing copies agreed every time. Closing the second needs either a look at the layout on the path of
an edit, or definitions that create attributes, so both are stated as limits in docs/access.md.
