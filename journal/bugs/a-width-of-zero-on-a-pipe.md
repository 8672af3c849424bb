# A width of zero on a pipe

**Found by** the simulator, in seed 2300003280. The checker was wrong, and the product right.

**How it showed.** `Inbox`: an entry for a write that the checker did not count as lost.

**Cause.** A modified client gave a box and a pipe one identity. A colleague set the box's `w` to 0, which landed on neither, and the pipe came to stand for that identity. The checker read any missing attribute as empty, and so saw the 0 on the pipe.

**Fix.** A built-in attribute that a shape lacks shows no value. My first try asked whether it could be added, and a pipe can be given a `w`. The seed passes with that, and has no scripted test.
