# A repeat that matched

**Found by** a tester, with no script.

**How it showed.** The repeat of a layout file's import got 409, though the manual promises 200 if the layout matches the file.

**Cause.** Lists and drawings plan nothing if they match. A layout file always plans all its lines, and is then refused for its ids.

**Fix.** A repeat is answered with 200 and an empty report if every shape, constraint and check of the file is there as the file says. A first import of such a file is still refused. Counting an empty plan as a match was tried, and changed the answer to a list with a stale preview.

**Test.** `the_repeat_of_a_layout_file_succeeds_just_while_the_layout_matches_it`. It replaces a script that showed the bug. Four tests had demanded the 409: two now expect 200 with nothing imported, and two first make the layout differ.

**Cost.** One look at the first line of every imported layout file, and at all of a repeat's.
