# A backup without half of a layout

**Found by** a model tester, as a lead. `loft backup create --all --without c` left out a layout that was only at a and c, though it had that layout without the option.

**Cause.** Doing without a site needs a majority of the layout's servers, so that layout was refused.

**Fix.** Such a layout is backed up as if no site had been named, and says what it may lack.

**Cost.** It waits 15 s for the absent site.

**Test.** `a_backup_without_a_site_has_the_layouts_that_have_no_majority_without_it`.
