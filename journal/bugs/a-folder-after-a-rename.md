# A folder was refused after a rename

**Found by.** A tester, with `a-folder-is-refused-after-a-rename`.

**How it showed.** Under the new name, the folder's unsaved edits were called another layout's.

**Cause.** The journal and the stored copy belong to a name.

**Fix.** They keep their first name. If `GET /layouts` lists both names for one layout, the new one is noted in the file `names`.

**Test.** `it_opens_under_its_layouts_new_name_and_then_with_no_network_too_but_not_as_another_layout`. It was written with the fix: the script is what failed first.

**Cost.** The first run under a new name needs the network.
