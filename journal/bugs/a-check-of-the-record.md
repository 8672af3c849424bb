# A check of the record

A model that wrote none of the code recorded clients' requests under load and faults, and held them against the promises. Its checker caught all five faults that it planted. It does not reach full scale, the editor, sign-in, most file formats or a rebase.

After the fixes to deposits, replaced constraints, the feed and access:

| runs | result |
|---|---|
| Five under dead sites, drains, wiped and rolled-back disks, forks, wrong clocks and lost writes; lasting faults; random requests | Held |
| Two upgrades from 0.4.0 under faults | Each met [the refused `result`](published-twice-across-an-upgrade.md) once, and nothing else |
| The operator's commands | Failed, since `abandon-site` now needs `--yes`. Held once the script gave that |
