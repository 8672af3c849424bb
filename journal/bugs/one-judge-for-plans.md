# One judge for plans

Taking back, restoring, carrying to a sister and publishing each listed the harms that they expected, and looked for those among their own requests. Any other harm passed unasked. Testers found some twenty.

## The rule

`judge`, in `crates/difference`, makes the requests as one edit on a clone, and compares every shape and tie. It holds each difference against the plan's base, which says only whether that thing has had other work.
It asks about each that has, each value that is pulled along, and each aim that is missed. The preview is the same comparison, so it cannot disagree with the edit.
A question's ending, such as "is left out" or "would become 3", is read off the result too.

| option | why not |
|---|---|
| compare only what the requests can reach | It is one more list of expected harms. Removing a tie can let a waiting constraint in, and that moves shapes which no request names |
| judge the layout on which the edit was put together | That is made of many small edits, and the real one is a batch |
| a base of plain data: old values, ties and a sight | A take-back tells a nudge from a typed value by the record, and a branch cannot store a whole sight. So the base is a function |

**Cost.** One more rehearsal of the edit, two more clones, and a pass over the whole layout, for each plan.

## What it did not cure

The judge makes a plan honest, and not good. These needed their own rules: [sums of bores](a-bore-that-nobody-wrote.md), [repeats](taken-back-again-and-again.md),
[what counts as work on a shape](work-on-a-returned-shape.md) and [consent](consent-names-a-result.md).
