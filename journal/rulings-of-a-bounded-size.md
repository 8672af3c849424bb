# Rulings of a bounded size

Two small edits could call for 1.09 GB of corrections, which [no ruling could hold](bugs/one-ruling-passed-the-limit-on-a-record.md). A cluster in that state is at level 8, and raising its level takes a ruling, so the fix could use no new form.

| option | why not, or why |
|---|---|
| Each text once in a ruling | It needs level 9, and bounds nothing if the texts differ. Not built |
| Only a higher limit in the store | A ruling of gigabytes holds up every verdict behind it, and a model tester saw 6 to 7.4 GB a server at half the size. The limit was raised all the same, for patches |
| Note in each ruling how far a cut has gone out | A new form. It would only save work after a change of arbiter |
| **Several rulings, of which the last releases the cut** | Chosen. Corrections merge by version, so a new arbiter starts the cut again, and 0.6.0 reads the rulings as they are |

Splitting alone would have moved the fault. The consensus log keeps a second of rulings, and is stored as one record whenever the log is trimmed. So a part waits until the one before is visible, and while that log has over 128 MiB.

On the folder that 0.6.0 had left, the server synced after 20 s, with 18 s of processor time and a peak of 6.4 GB. 0.6.0 had failed at 8.3 GB. That memory is still far more than the layout needs, since the outcome has each text in full.

I had missed one thing. On a new cluster all 66 rulings were out after 20 s, and still no `sync` ended in a minute. The log was over its budget, so the trailing copy wrote a checkpoint after every few rulings, each with the whole 1.1 GB. It now writes none to free the disk while it holds more corrections than one ruling takes.

## What else a record can hold

| part | bound |
|---|---|
| names that rejections blame | Each could have 64 of 512 bytes, so 33,000 rejections made 1 GiB. Past 16 MiB, each names one |
| the rest of the verdicts | About what the judged edits had. A ruling must judge all that it depends on, so these are not split |
| a patch | The layout's compressed size. Its values may have 3 GiB, which was over the old limit |
| a batch | 256 KiB and one edit of 512 MiB |
| changes to the register | 32 of 256 KiB |
