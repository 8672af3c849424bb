# A list that was refused every time

**Found by** the project itself, as a known issue.

**How it showed.** The editor refused a whole part list if a colleague changed one of its values after the preview. A list of the whole ship could be refused at every try.

**Cause.** A preview left only one hash of all its changes, which cannot say which of them differ.

**Fix.** A preview leaves a hash of each change. The import makes those that are the same, and reports any other as a clash. The command keeps them in memory, and a node keeps those of its latest previews.
The editor asks for this with `partial=true`. A node that lacks the preview refuses as before, and so does the API without that flag, which scripts may rely on.

**Not chosen.** Sending the hashes back with the file: they do not fit in an address. Comparing times: a colleague's older edit can arrive after the preview.

**Tests.** `a_clash_that_arises_after_the_preview_stops_only_its_own_cell` and the one after it, one for the API, and the browser's scenario of a list's changes and clashes, which had expected the refusal.

**Cost.** Up to 32 MB at a node for lists of a million changes.
