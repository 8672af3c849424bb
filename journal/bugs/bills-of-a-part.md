# Bills of a part

Testers found three faults, with `files-since-cancels-a-thawed-block`, with `files-crossing-pipe-is-in-neither-release`, and in a browser.

| how it showed | cause | fix |
|---|---|---|
| `--since` cancelled a whole block that had only been thawed | The release's query was run afresh on a layout where its freeze, or its outline, was gone | It is refused if the query names something that is gone, or if a shape that has not changed no longer matches |
| A pipe was in the bill of neither `touches(BLOCK)` nor `not touches(BLOCK)` | A shape had to match both by its middle and as written, and under `not` those exclude each other | Only its middle counts. Its problems then stop that release too |
| A filtered bill had the whole release's name and digest | Nothing wrote the query | The column `only_where` |

For the first, we did not follow the released shapes by id. A valve that was added since would then shorten its pipe, and not be ordered.

A lead remains: `--from` on a block's export can give more pipe than its release, since the file lacks fittings outside the block. Adding them would change the file, whose hash is the digest.

The tests are in `crates/exchange/tests/files/bills.rs`, from `a_released_region_and_the_rest_count_everything_once_and_say_what_they_cover` on. That of the lead is expected to fail.

The refusal at first went too far, as a tester showed with `forms-since-is-refused-for-a-strangers-attribute`. It took every hint about spelling for a lapse, so `block = 12` was refused once any shape had `Block`, or the last with `block` was deleted. Now only a missing shape or freeze counts as something that is gone. The test is `a_difference_is_not_refused_for_which_attributes_other_shapes_have`.
