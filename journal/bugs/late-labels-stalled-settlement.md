# Late labels stalled settlement

**Found by** a model tester, with `late-labels-on-linked-texts-stall-settlement`.

**How it showed.** 1,000 offline relabellings of 24,000 linked texts, whose links a colleague had removed, held up settlement for 18 s. With numbers it took 0.7 s.

**Cause.** Dividing a keep among late gestures takes a solve for each, within a budget. That priced a solve at a sixteenth of the group, which suits numbers, since they move by bodies. Texts are solved one by one.

**Fix.** From level 9, each text counts whole. The budget decides what the record holds, so every server must count alike.

**Test.** `the_bound_on_dividing_counts_each_text_in_full`.

**Cost.** In a large group of texts, the activity calls a change `joint` sooner. No value depends on that.
