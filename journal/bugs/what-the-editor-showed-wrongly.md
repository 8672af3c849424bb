# What the editor showed or stored wrongly

| | |
|---|---|
| found by | The model testers `drawing`, `papers` and `yard` |
| how it showed | See the table. |
| cause | See the table. |
| fix | Where the editor predicted a result, it now rehearses the edit and looks. |
| test | `truth.rs`, `panels.test.ts`, `access.test.ts` |
| cost | A drag of several shapes with a rider among them begins with one rehearsal. |

| what was seen | cause |
|---|---|
| A link to a release opened the live layout after signing in. | The way back from the provider kept the fragment and dropped the query. |
| A gap box showed 400 while 50 was stored. | News was dropped while any box of the section had the focus. |
| 13,669 accepted problems were listed as 57. | The shortened list was counted. |
| Mended piping stayed red, and a pipe through its tank was not listed. | Attaching an end never removed that end's old checks, and added fewer than drawing does. |
| "Why" named the wrong side of a `max`, and never an offset. | It followed the first input on another shape. |
| A tag moved twice as far, and a preview counted too few shapes. | Both came from an estimate of what would move. |
| A copy lost a formula that read one position. | It was taken for a lock. |
| A tab kept its tools after a demotion offline, and a release stayed open to a removed user. | Only a live connection was told. Such tabs now ask. |
| Align centres used a pipe's start. | A pipe has no attribute for its middle. |
