# A patch across a colleague's fork

**Found by** the simulator, in seed 3760000237.

**How it shows.** A copy opens on a copied folder whose edits are all saved, at a server that has just caught up by a patch and has yet to mend somebody else's fork. It takes the edits that made its shapes for a twin's, and so for unsaved.
The run stops there. By the code, the copy then waits for a `sync` and a mended layout before it hands anything back, so I expect only a delay. I have not run that.

**Cause.** One side of the fork had moved those shapes. The server had the other side, with a later time, so the patch left that write out, and gave the moved values as the shapes' first ones. They then differ from the edits that made them.

**Fix.** A patch sends every write of a shape that is new to its base. Without a fork it did so already.

**Test.** `a_patch_across_a_colleagues_fork_leaves_a_new_shape_as_its_maker_made_it`. **Cost:** none.
