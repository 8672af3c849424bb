# Papers for the shop

## Problem

A trial on the full ship found that no export could go to the shop. A pipe of 800 mm with 320 mm of fittings was listed as 800. Neighbouring regions both
counted 130 m of mains. There were no totals and no sheets, no file named its release, and `material` could not go through a spreadsheet.

## Which fittings come off a pipe

| rule | verdict |
|---|---|
| All that its centre line passes through | A pipe that only crosses another's valve would be cut short. |
| Those that are joined to it | A branch is often tied to the main, and not to the tee that sits there, so it would be half a tee too long. |
| Those, and a neighbour's that cover the joint | Chosen. It rests on the problem list's meaning of "joined", so a fitting that is taken off nothing for want of a tie is already a problem. |

Stretches are merged, not added, so fittings that overlap come off once. Five pipes were worked out by hand (`crates/exchange/tests/files/bills.rs`). A throwaway
Python script then applied the first rule to the generated ship of 250,000 shapes: all 77,610 pipes agreed within 0.002 mm. Of 121.6 km drawn, 103.7 km is pipe.

## Counting once

Clipping a pipe at the border makes lengths add up, but lists pieces that nobody will cut, and still counts the pipe twice. So in a bill, `touches` goes by a shape's middle, with
half-open edges. `inside` was left alone, since who writes it has asked to leave such pipes out.

## Any attribute by CSV

`as_exported` gains a hash of the name and of the value of each further attribute, 15 characters each, so columns can still be deleted and sorted.
Hashes of values alone would be half as long, but could not tell "it was empty" from "a colleague has emptied it". The cost is that a wide list reaches the import's 128 MiB sooner.

Wrong guess: that any heading in lower case could make a new attribute. An old test's `price` column became one. Now a new attribute takes `attribute:NAME`, an export, or a list
that could mean nothing else. The seeded round trips also showed that a pipe can have an `h`, which is a further attribute there and a size on a box.

## Sheets

krilla writes the PDF, from the strokes and fills that SVG uses. Converting our SVG with krilla-svg was not tried: it brings a whole SVG renderer, and would parse every tile.
krilla's own text takes one font and one direction, so cosmic-text shapes it. That brings `ttf-parser`, which is unmaintained (RUSTSEC-2026-0192), and which never sees a user's file.
The editor's WebAssembly does not depend on this crate.

One font is built in, so most sheets are the same on any machine. Fonts for all scripts would add tens of megabytes, so those are the machine's, and a missing letter is
reported. With Noto's, we looked at Korean, Chinese, Japanese, Devanagari and Thai, beside Cyrillic, Arabic and Hebrew.

Looking at the sheets showed three faults that no test had. Dimensions at a fixed distance lay on valves and labels, so each now takes the clearest of eight places. Nothing tied
a pipe on the sheet to the cut list, so dimensions have ids. A lone sheet's key was one red block. Dimensions can still cover each other, and fittings' places along a pipe are only in the cut list.

## Figures

The ship of 250,000 shapes, in a development build on a loaded machine, from single runs. Each is processor time, less the 7.5 to 8.2 s of reading the layout file.

| | seconds | size |
|---|--:|--:|
| bill | 1.0 | 1.9 MB |
| cut list | 0.7 | 5.3 MB |
| 1,051 sheets of A3 at 1:50, with dimensions at a fixed distance | 5.6 | 18 MB |
| the same with ids, each in its clearest place | 7.4, which took 4.7 by the clock | 18 MB |

Whole commands against one server, by the clock, at a load of about 100 on 32 cores: the live bill 4.1 s, a release's cut list 2.3 s, a difference 5.1 s, and a release's sheets 7.4 s.
A million shapes have not been timed.
