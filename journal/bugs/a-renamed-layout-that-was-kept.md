# A renamed layout that was kept

**Found by** a tester, with `paper-removed-user-keeps-a-renamed-layout`.

**How it showed.** A removed user's client heard so, and kept its stored copy, if it had asked by the layout's new name.

**Cause.** The folder is under the old name, and a removed user cannot ask whether the two are one layout.

**Fix.** A refusal that holds for every layout erases the folder's own, whatever was asked for.

**Test.** `a_removed_users_copy_is_erased_though_it_asks_by_the_layouts_new_name`. Only the tester's script was seen to fail before the fix.

**Cost.** None.
