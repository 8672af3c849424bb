# Equal length ignored heights, and a value past a bound was dropped with no word

**Found by** a model tester. In a browser, legs of 2,236 and 2,000 were no problem once one had a fall. An X that was typed past a bound rested there, and nothing said why.

**Cause.** The button related the ends along one axis, and not the lengths. Nothing compared a typed value that went through with what it came to.

**Fix.** The button types `C.length = A.length`, so a fall makes it a problem. A typed value that stops short gets a remark.

**Test.** `equal_length_minds_heights`, `a_place_that_is_typed_past_a_bound_gets_a_remark`.

**Cost.** The button is refused for a pipe that has a fall already.
