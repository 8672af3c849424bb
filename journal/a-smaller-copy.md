# A smaller copy, opened in a few passes

## Problem

A full copy held 312 MB of heap, and 353 at its peak. That put a browser tab over its 400 MB, and 4,000 copies at a terabyte.
It took 1.0 s to open. The target was 80 MB and 0.35 s.

Unless a figure says otherwise, it is from a machine with two or three busy threads to each core, with the old and the new program run
side by side. Times there varied by a factor of two, so the quiet figures in [comparisons](../docs/comparisons.md) are the ones to quote.

## Memory

The full layout has 2.0 million attributes, 2.16 million terms, 753,000 attributes that a constraint may compute, and 327,000 bodies.

| what | before, MB | after | how |
|---|---|---|---|
| attributes | 64 | 21 | A first value fits in 32 bits, and its priority follows from its shape's. Only a rewritten one has 24 bytes of its own. |
| nodes | 38 | 21 | None for an attribute that is only read. A walk's mark is one bit, taken off afterwards. |
| terms | 37 | 17 | Linked one way. The constraint is the count of run starts before the term, in a bitmap. |
| constraints | 28 | 14 | A priority is 32 bits: a shared entry and an op's number. |
| ids and indexes | 30 | 19 | Strings in pages of 64. Constraints still in their loaded order are found by bisection. |
| all, with spare capacity | 312 | 127 | |
| peak while opening | 353 | 135 | The inflated snapshot is dropped before any group is made. |

A list linked one way makes emptying a hub quadratic, so a long list has its predecessors noted the first time that one is needed.

Options that we did not build:

| option | would save, by count | why not |
|---|---|---|
| One record for an attribute and its node | less: 48 MB for both, against 37 | Most attributes are never computed. |
| No node, body or part for a one-way follower that nothing reads; compute it when read | up to 24 MB | Every read of a valve or a label becomes an evaluation, and the editor reads them each frame. |
| Build a group only when it is first touched | most of the graph, at first | A snapshot would need solved values, which cannot be trusted, and a copy would grow for hours. |
| Build the index of ids when first used | 8 MB | Every copy that authors needs it, and would stall on its first edit. |
| Arrays in fixed chunks | nothing | A second lookup on each read. An annex costs none, as its test is the bounds check. |
| Pack bodies to 36 bytes and parts to 12 | 4 MB | Accessors everywhere, for 3%. |

So 80 MB is missed. What is left is spread over a dozen arrays, none above 21 MB. Getting there needs one of the second and third rows.

## Smaller was slower

We expected smaller data to be faster. It was 25% slower: 395,000 edits a second against 514,000. A read had gained a
lookup, and nearly all the time was in waiting for memory anyway. Counting showed why there was so much of it. An average edit
evaluated 11 bodies and walked 24 nodes, because only large bodies had convoys, and 95% of edits are steps of small drags.
Now the last 2,048 small bodies to start moving have one too.

| µs an edit | before | smaller | with small convoys |
|---|---|---|---|
| one copy | 1.7 to 1.8 | 2.1 | 1.0 |
| six copies by turns | 2.8 to 4.1 | 5.6 | 2.0 |

At 30,000 edits a second an edit then evaluates 2.2 bodies, yet six copies by turns still took 6.5 to 7.1 µs an edit on the
busy machine (8.6 before): it is all cache and page-table misses. `Layout::anticipate` takes one step of many edits' lookups at a time, so
that the waits overlap. That gave 5.5 to 6.3 µs, far less than we had hoped. Huge pages gave about 15%, within the noise, and would add resident memory.

On a quiet machine the gain for one copy was less than on the busy one. These are medians of three runs by turns, with the worst in brackets:

| | `9039e8f` | `294d569`, before the compact storage |
|---|---|---|
| open, s | 0.43 (0.43) | 0.99 (1.1) |
| heap / at its peak, MB | 127 / 135 | 313 / 354 |
| remote edits a second, singly | 420,000 (409,000) | 284,000 (268,000) |
| in batches of 256 | 768,000 (758,000) | 592,000 (568,000) |
| a ripple in the slowest block, ms | 0.022 (0.036) | 0.018 (0.029) |

The solver's own benchmark got slower along chains, by up to 1.9 times for a link. We blamed the extra lookups, and left it. Only
its total time, 16 s longer, made us profile it: 44% was in finding an attribute's place in its run, which scanned back a page at a
time. A shape's run is 7 long, and the benchmark's are over 40,000. Each page now notes where its first run starts.

## Opening

The profile was flat, with nothing above 7%, so no one change could do it.

| step | s |
|---|---|
| before | 1.04 |
| smaller data | 0.88 |
| store all constraints, then check, plan and evaluate in a few passes | 0.70 |
| numbers and strings without serde; ids and texts a column at a time; each kind and field looked up once | 0.46 |
| a term says by itself that it is only read; a page of strings is appended to without a scan | 0.41 |

- We meant to change the format, with a dictionary of texts. By count it would take the columns from 25 MB to about 20. Reading
  each column of texts in one go, while its table is in the cache, took them to 20 ms with no change.
- Fetching nodes ahead of the planning pass saved about 20 ms of 130. It relied on groups lying in order, and we left it out.
- The same two ideas took a snapshot from 0.31 s to 0.19 s. Over half of what is left is zlib. flate2's processor detection was
  off; with it inflating takes 23 ms and not 36, and the snapshot is the same size.
- V8 uses optimised WebAssembly only from a function's next call, which the editor's profile showed: the loader ran twice as fast the
  second time. Long loops now call their body in batches. In Node the gain was lost in the noise.
- In Node about 200 ms of a load went on growing the memory 64 KB at a time, which the bindings can avoid by growing it once.

On a quiet machine a copy opens in 0.43 s, against 0.99. That misses 0.35 s. The largest piece left is planning, at about 120 ms.
