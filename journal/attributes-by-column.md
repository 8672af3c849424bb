# Attributes by column, and opening a real ship

A real ship has a million shapes, 16.7 million further attributes and 3 million constraints. Each further attribute was an entry in a
linked list, a cell and a run in the solver: 28 bytes, and 24 more once it had been written again. The ship was also past the limit of
256 MiB. Every time here is from a machine with 1 to 2 runnable threads for each core, and repeats varied by a third.

## The handle

About a hundred places ask the solver for an attribute's value, write or owner by its handle.

| option | why not |
|---|---|
| columns in the layout, with a second kind of handle | every one of those places changes |
| 32 bits: a chunk of a column, and a place in it | thousands of sparse names need more chunks than that can number |
| 32 bits: a shape, and a place in its row | concurrent edits can give a shape any number of attributes |

So a handle is 64 bits: a cell, or an owner and a column. Nodes and terms still hold 32, since only cells get that far. An attribute moves
to a cell when a constraint or keep first names it, and its old handle leads there. The price is that the two are not equal. Only the
trailing copy's deferred writes held handles across a definition, and they gain nothing from deferring data.

## The columns

A strip for each column of each block of 64 shapes costs 64 bytes even for one row, so sparse names would have cost more than the list.
A block therefore has at most 40 strips, and other rows share sorted leaves.

| bytes for each attribute, rounded up | imported | after two updates each, 3,000 at a time |
|---|--:|--:|
| 15 columns | 4 | 8 |
| 15 of 6,000 columns, at random | 12 | 14 |

Holding a write's part as a distance from its shape's first took the ship's columns from 84 MB to 55, and the first row's last figure from 7 to 8.

## Opening

| step | native, s | WebAssembly in Node, s |
|---|--:|--:|
| sections, inflated ahead, with ids indexed on two threads | 3.5 | |
| the index of texts made at its size; no sweep of texts after opening; hash tables filled in tight loops | 2.6 | 8.4 |
| memory grown once | | 4.7 |
| texts and columns built on other threads | 1.9 to 2.4 | |

- WebAssembly's allocator grows memory 64 KiB at a time, and V8 collects garbage for that. It was nearly half of the time.
- Huge pages gained nothing that could be told from noise, and cost 35 MB.
- What is left is one thread: storing constraints 0.5 s, groups and their order 0.3, and planning and solving 0.6.
- Reading the identities twice exposed that they shared a list of writers with another column. The large test had one writer, and passed.
  The servers' fork scenarios caught it.

## The image

Mapping memory needs unsafe code, and plain data in every structure of a solver that keeps changing. So each structure derives its form,
the fields at the top are read on separate threads, and hash tables are filled again. That is 490 MB and 1.8 s of processor time, and a
client is ready in 0.45 to 0.56 s, against 2.5 from a snapshot. Cloning the layout on one thread takes 0.4 to 0.6 s. A browser has one
thread, so this form is not used there.

Building it in the background after the first opening would double the client's peak memory. So it is built when the client closes, after
its own layout has gone, which makes that closing take 4 s. A client that is only ever killed has none until its feed is folded.

## The digest

A hash of the new sections would take about as long as a snapshot, 0.3 s. But releases and backups are known by their digests, and people
compare digests across an upgrade. So the encoding stays, and is shared among threads by column: 1.0 to 1.4 s, with 335 MB in passing.

## Growth

| ms of processor time, in all threads | open | image read | snapshot | patch | digest |
|---|--:|--:|--:|--:|--:|
| 100,000 shapes | 432 | 190 | 244 | 89 | 449 |
| 1,000,000 | 4,499 | 2,205 | 2,538 | 774 | 4,828 |

Five million were not timed: generating them had not ended after 15 minutes on the full machine.

## Limits

An allowance of bytes for each shape would have been one number. But deleting lean shapes could then leave a layout that cannot be imported
again. One flat limit of 3 GiB would let a single key compute that much text. So there are five flat measures, and computed texts keep 256 MiB.

## Queries

Six conditions on a million shapes take 91 to 160 ms, from 101 to 163. Looking for words in a whole page of texts first took
`label contains` from 80 ms to 30 in a layout just opened. It did nothing for `mentions`, which still takes 200 to 300 ms for its 11 million
values. Nor did working out a strip's masks once. A profile points at waits for memory: each strip is a small allocation of its own.
