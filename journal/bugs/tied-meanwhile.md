# A tie made one of a branch's values displace another

**Found by** the [property test of plans](plans-among-colleagues.md), at seeds 1081 and 1210. A branch set `A.w` to 10 and `B.w` to 20. A colleague tied the two, which were equal. Publishing made both 20, and did not ask.

**The cause.** The judge asks about live work that is overridden, and about aims that are missed. The tie stood, and a branch had no aims.
The same befell a tie in an unseen step of the branch, and a new lock on the term of a sum that had given way.

**The fix.** A branch's last value for an attribute is an aim, if it gives way through a constraint or a freeze that an author had not seen. The solver's plan tells through which it does.

| option, not built | why not |
|---|---|
| every last value is an aim | Dragging one end of a row and then the other would always ask |
| ask if the value's group has a new tie | A tie to a third shape would bring a question for each earlier drag of that group |
| lay the branch again without the new ties | It takes another clone, and a freeze can forbid their removal |
| each step lists what it knowingly displaces | Steps of 0.4.0 have no list, and laying would look at every value for each step |

**Tests.** `a_value_that_a_colleagues_tie_makes_give_way_to_a_later_one_is_asked_about` and the three after it, and the history `tied-meanwhile`. My first test of a sum locked a position, which a sum of sizes only reads.

**Cost.** A comparison walks back once from the values that do not show. That is not timed. A live tie counts as unseen if it is newer than the branch's first edit.
