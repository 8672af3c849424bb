# Reading Loft against what it relies on

A model that had written none of Loft read it beside the source or documentation of its libraries and formats. Every test passed
beforehand. The mismatches were all where our checker was more lenient than the real consumer, or where a default was not what the code assumed.

## DXF

Exports passed ezdxf's audit with nothing to fix. Printing one as groups, beside a file that ezdxf itself writes, showed:

| the `dxf` crate wrote | what is expected | source |
|---|---|---|
| dash lengths (49) with no type (74) after each | "Missing group code 49 in complex linetype", and AutoCAD discards the file | another project's notes from AutoCAD 2026 |
| a text's group 73 before its second `AcDbText` marker | after it. AutoCAD refuses a group in the wrong class | ezdxf's output; the same notes |
| layers whose plot style (390) is the null handle | a pointer to a placeholder object. One project reports that null is tolerated | several projects' notes on "Did not receive PlotStyleName" |
| two `*ACTIVE` views, the first at the origin, with the height in group 45 | one, with the height in group 40. ezdxf read both heights as its default of 1,000 | ezdxf |

The first was in every export. dxf-rs issue 85 reports more of the kind. We already patched the crate's text for tables, blocks and
objects, and fed it 1,024 shapes at a time. Four more patches would have left it writing little but coordinates, so the groups are
now written directly.

| | with the crate | direct |
|---|---|---|
| export of 250,000 shapes, dev profile, load near 200, single runs | 16.1 s | 2.0 s |
| the file | 119 MB | 86 MB |

ezdxf reads the same 3,037 entities from the old and new exports of the small layout, equal to six decimals. There is no AutoCAD here,
so neither the old refusal nor the new acceptance has been seen.

## draw.io

- mxGraph 4.2.2's `mxCodec` keeps decoded cells in `[]`, so the id `filter`, which is a likely name in a piping diagram, finds
  `Array.prototype.filter`. Current draw.io uses an object with no prototype, but installed copies are often older. Such ids are now
  replaced in an export and restored by an import.
- `Graph.replacePlaceholders` looks a name up in the cell and then in each ancestor, and knows `%id%`. The import looked only in the cell.

## The browser

- Since Chrome 121, as in Firefox and Safari, an IndexedDB transaction completes before it is flushed. The editor stopped warning
  about closing the tab while the edits could still be lost to a power cut. Writes now ask for `strict` durability.
- Nothing called `navigator.storage.persist()`, so offline edits could be evicted. Firefox asks the user, so the editor asks only once
  it holds edits that it cannot send. A browser may still say no.
- Edits that were set aside were read at a tab's start and forgotten only after its layout had loaded. Two tabs that opened in that time would
  both make them again, as new edits. They are now read under a Web Lock. A page on plain HTTP beyond loopback has neither locks nor `persist`.

## Signing in

- `openidconnect` sends the client's secret in a header whatever the provider's metadata says. Against `oidc-provider` set to
  `client_secret_post` only, with the header ignored, the sign-in failed. Loft now follows the metadata.
- The same crate refuses an `updated_at` that is text unless a feature is on. Auth0 sends one with the `profile` scope (its issues 23 and 230).
- hyper's `header_read_timeout` ends with the headers, and axum's `Json` has no time limit, so a stranger could hold a connection by
  never sending a sign-in's body. It now has 5 s.

## Files

The cluster file and keys were renamed into place with no sync of their folder, and `loft export` renamed a file that it had not synced.
No test shows either, since that takes a power cut.

## What was right

I expected the worst in raft-rs, since Loft sets its fields directly and uses the asynchronous `Ready`. I found nothing. Each
assertion that I could see a way to reach is guarded: `become_leader`'s that all is persisted, `commit_to`'s range, `applied_to`'s,
and the slice that `hup` takes after a compaction. Only a leader's messages leave before their records. A panel hands over only once its last ruling
is stable, and old tickets cannot count for the new panel.

The store stops after a failed fsync, syncs a file before its name and a name before the manifest, and syncs what a killed process left
in the cache. The client's journal and backups keep the same order. Every WebSocket that a node accepts has frame, message and buffer limits, and every `feed` is followed by a flush.

## Left as it is

- A `loft restore` that is killed part-way leaves a folder that looks new and lacks some of the backup. It must be removed before trying again.
- hyper has no time limit on writing. A caller that stops reading an export keeps its temporary file and its own place in its quota.
- An ID token with a second audience is refused, as the specification says. There is no setting to trust one.
- A label with `whiteSpace=wrap`, no `html=1` and a closing tag is read as HTML, where draw.io shows the tags.
- `%page%` and `%date%` stay as they are in an imported label.

## A second reading, after the solver's storage was packed

Another model read what had changed since, and had written none of it.

**The loader could panic.** Packing priorities into 32 bits gave the solver a new limit of 2²⁶ stamps, guarded by an assertion. A snapshot
states an attribute in four bytes, which compress to almost nothing, so a small one reached it. The fuzzer's inputs are far too short to
do so. A test built one, and it panicked. The loader now checks its counts first. Turning each assertion into an error would
have put a `Result` on every edit's path, and still taken the gigabytes. The full layout's columns are 25 MB, so at its proportions the
older limit of 2 GiB comes first, at 86 times its size. That limit used to be reported as a snapshot cut short.

| I suspected | what the source or a trial showed |
|---|---|
| jemalloc built for 4 KiB pages aborts on an ARM machine with 64 KiB ones | 5.4 builds for 64 KiB on ARM Linux. Not run there |
| `background_threads` breaks macOS | The build script leaves it off there, with a warning. Not run there |
| jemalloc does not build under a path with a space | It built and ran |
| zlib-rs hashes differently with `runtime_detection`, so equal states give different bytes | 0.6.10 has no hash that depends on the processor |
| A relay repeats its server's CORS header, which browsers refuse | tower-http replaces it |
| `*` does not allow the `Authorization` header | True, and the code names it |
| A bundle outgrows the WebSocket's limit | Its length and marker are counted, and a full frame goes alone |

Nothing stops edits from growing a layout past what a snapshot can hold. Many equal ids in one layout make loading it quadratic.
