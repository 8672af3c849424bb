# A part without its fittings

**Found by** a tester, as a lead of `files-crossing-pipe-is-in-neither-release`.

**How it showed.** `loft bom --from` on a block's export gave 455 mm more pipe than its release. Two releases could have one digest and two cut lists.

**Cause.** A part's file, whose hash is its digest, had only the shapes that match. A valve of the next block can sit in one of its pipes.

| option | outcome |
|---|---|
| Put those fittings in the file | Not built. Both blocks' files would order the valve, and `--where 'kind = pipe'` would export valves |
| Give the pipe an attribute | Not built. An import would keep it, and it would be stale after the next drag |
| A line of its own, as a number out of range has | Chosen. Bills and exports from files heed it, and an import only reports it |

**Test.** `the_export_of_a_part_has_the_cut_list_of_that_part` and `a_parts_digest_covers_the_fittings_of_its_pipes`, which were expected to fail. The first now also has totals, a fitting in doubt, and a second export.
The test of 0.4.0's stored parts now reads its query as an old record does, since such a part must keep its bytes. That is also why an old part's file cannot be mended: `so_has_that_of_an_old_release` is expected to fail.

**Cost.** 0.4.0 refuses such a file. Exporting a part that has pipes finds all the layout's fittings, as a bill does. A fitting that only touches a pipe's end is not named, so the file's cut list has the same lengths, but no id at that end.
