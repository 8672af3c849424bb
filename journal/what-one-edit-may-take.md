# What one edit may take

## The problem

A server has 2 GB for 250,000 shapes, and about 0.55 of that is its layouts. One deletion of all those shapes took 4.7 GB. It cannot be refused, since it may be made offline or be in a log already.

`settling`, in `crates/bench`, settles and records an edit of every shape, and prints the heap and hashes of what was stored. `heaptrack` on it gave the places.

## Options

| option | outcome |
|---|---|
| Split a large edit into steps | Steps are the chapters of the annals, so volumes would get other names than at a server of 0.6.0. It would need a level, and an old log would not open. Not built. |
| Write graves to the record as they are made | The record numbers them in order of identity, and entries of the same cut read them. A forecast has no disk. Graves were under half of the peak. Not built. |
| **Hold the lists as they are stored** | The bytes stay the same, which the hashes showed after each change. |

The heap's peak, in MiB, for 25,000 shapes, of which 13 are the layout:

| | delete | the same, overdue | remove all ties |
|---|--:|--:|--:|
| 0.6.0 | 352 | 629 | 137 |
| graves, ties' rows and records encoded | 156 | 282 | 98 |
| notes written straight into the annals; removed constraints and causes encoded until one is looked up | 132 | 240 | 84 |

## The allocator

With the first change a real server still reached 2,644 MiB, and 1,995 with `dirty_decay_ms:0`. Planning, merging and settling follow each other on different threads, and each one's free pages stayed for 10 s.
[Large edits gain by that delay](small-edits-behind-large-ones.md), so it stays. A thread gives all free pages back whenever the process has grown by 128 MiB. With everything, the peak was 1,950 MiB.

## Wrong guesses

- That graves were nearly all of it. The two records of each shape, at 1.5 KB each, were as much.
- That the heap's peak would predict a server's. It counts room that a list has reserved and never touches, and leaves out the free pages.
