# What imports still kept quiet

**Found by** a reviewing model, from the caveats in this journal. Each was tried again.

| how it showed | cause | fix |
|---|---|---|
| A part list wrote `KÃ¸l 2` over `Køl`, and `g?ówny 2` over `główny`. | Garbling was known only if the rest of the cell was as it had been. | UTF-8 that was read as Windows-1252 is looked for anywhere in the cell, and lost accents word by word. |
| A wrapped label `<max>5</max>` became `5`. | It was taken for HTML, though draw.io shows the tags. | Only `html=1` means HTML. |
| `%date%` and `%page%` stayed in a label, with no note. | Only placeholders for data are filled. | Reported. |
| A sump pump pointed against its flow. | Which way a stencil points is not in the file. | Reported, for every pump that Loft did not export. |
| An elbow at a turned shape took another route than draw.io's, with no note. | Only orthogonal edges without waypoints were reported. | So is any routed edge at a turned shape. |

**What I had to narrow.** `Ø½` and `”PÅ”` are valid UTF-8 as well, so a pair counts only if it stands for a Latin-1 letter, a mark, or a letter that the value had. A new Polish word that is garbled
throughout nearly always has one of those, and need not.

**Tests.** `nor_does_garbled_text_...`, `a_wrapped_label_...` and `what_a_drawing_shows_otherwise_is_reported`, in `crates/exchange/tests/files`.

**Cost.** A text such as `Ã©` can only be typed in the editor. A page with such a wrapped label is added again if 0.2.0 imported it.

## Left as they are

- **A row without `as_exported`** writes every cell that differs. That is how a list is put back on purpose, the file has nothing else to go by, and every change is printed.
- **Piping from a script or a file has no mounts,** so an end that a script's deletion opens is not listed. Listing every open end would refuse every release with a drain, and a deletion that wrote mounts
  would change what scripts get. `an_end_without_a_mount_...` in `crates/layout/tests/checks.rs` is expected to fail.
- **A rejection is forgotten after 30 days,** and its author then hears `unknown`, which is true. Keeping each for an author who may never return would let a layout grow without bound.
  `an_author_who_has_been_away_...` in `rejections.rs` is expected to fail.
