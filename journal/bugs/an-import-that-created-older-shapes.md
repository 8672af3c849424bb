# A large import was said to create older shapes

**Found by.** A tester, with `follow-large-import-is-said-to-create-older-shapes`.

**How it showed.** "created Tank and 39,999 more", though Tank had only moved.

**Cause.** An import's shapes are counted and not listed, so the names fell back to the moved shapes.

**Fix.** A change that creates shapes names only those.

**Test.** `a_large_import_is_not_said_to_create_the_older_shapes_that_it_moves`. It was written with the fix: the script is what failed first.

**Cost.** Such a row names no shape.
