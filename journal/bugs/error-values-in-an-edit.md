# Error values that an edit could not hold

**Found by** the model tester `page`, for the import, and by a reviewing model, for the copy.

**How it showed.** A small layout file with a `null` could not be undone in the editor. Duplicate and paste dropped `null` attributes, or made them 0.

**Cause.** An edit in JSON could not hold the error value. So the server saved such a file itself, and the clipboard left those attributes out.
The request that remakes a shape also forgot whether a `null` was a text, and the number that it stood for.

**Fix.** `create` spells an error value out, as `{"error":"text"}` or `{"error":"number"}`, and `ShapeView::request` keeps the type and the number. Both special cases are gone.
A bare `null` is still refused, since JavaScript writes that for `NaN`.

**What I weighed.** Handing the import over in binary would have mended only the import, and changed the API's answer.

**Tests.** `error_values_outlast_an_import_a_copy_and_their_undoing`, and every case of `crates/formats/tests/round_trip.rs`, which now also goes through JSON.
The API's test that such a file is not handed back now says that it is. **Cost.** `create` has one more form of value, which 0.2.0 refuses.
