# A pin that outlives its tie

**Found by** a tester, with `solver-freeze-holds-a-shape-whose-tie-is-gone`. It is open. An input of a frozen shape stays held after their tie is removed. Its writes are refused, and nothing is lost.

| option, not built | why not |
|---|---|
| a pin counts only while it leads to a frozen shape | When it lapses, the value springs to whatever was written unheard beneath it. It also takes a survey of each freeze at each removal |
| the remover's edit ends the pin and writes the value | A void removal, or a mending, can bring the tie back to an input that is no longer pinned |
| a partial thaw, with a verdict | This should work. It needs a new op, a freeze whose contents can change in patches, and its inverse in replays and in the activity |

`an_input_of_a_frozen_shape_is_free_once_its_tie_is_gone` is expected to fail.
