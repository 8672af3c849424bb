# An import that the browser repeated

**Found by** the model tester `t-web`, with a proxy that reset one connection as the answer began. Chromium then sends the request again by itself.

| how it showed | cause | fix |
|---|---|---|
| One click added a drawing of 51,000 shapes twice. | The editor's first try had no key. It took the server's "imported already" for an earlier dialog's import, and sent the file again with a key. | Every try has its dialog's key, so that answer can only be about this dialog. The second request is gone. |
| It said "there is a shape Q0 already", or "Nothing was added", of a file that it had just saved. | So as to work without an arbiter, a request that saved nothing never looked for an earlier try. | It looks in the server's own copy of the register, and asks the arbiter only if that has one. The dialog says that the file is imported, and lists its rejections. |
| A page that Loft had exported was added at every import, with no fault, if one of its ids was that of another kind of shape. | Such a page is known by its ids and kinds. That piece had been renamed, and had no `imported_from`. | That piece is given one, which is enough to leave the page out. My first form also wanted the old id to be in use, and missed clashes within the file, as the model tester `t-time` showed. |

**Tests.** `the_editor_is_told_that_a_file_which_no_longer_fits_has_been_imported`, `an_export_is_added_once_though_a_shape_of_another_kind_has_one_of_its_ids`, and in the browser
"says that a large file is imported, once, though the browser sends it twice". Each failed before.

My wrong guess had been that the first request which a dialog sends is the first that the server gets.
