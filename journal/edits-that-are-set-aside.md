# Edits that are set aside

**Found by** the model tester `tabs`, in four forms, and earlier by a chaos run.

| how it showed | cause |
|---|---|
| **Reopen and keep my edits** wiped a colleague's later value, and nobody was told. | It made new edits, with a new priority and the present sight. A mere outage offered the button. |
| One Ctrl+D gave two shapes. | A journal holds saved edits too, and the rescue asked only the site in reach which were saved. |
| A tab said that edits were kept, and stored none. | Reopening closed the store, and the user stopped the reload. |
| A new tab threw away intact edits. | Another tab had saved the one before them at a cut-off site. The gap was taken for damage. |
| A laptop from a cut-off site could not open at another, and after a loss of data its folder never opened again. | The first hello needs all that the journal rests on. |

**Fix.** The copy itself sets such edits aside, opens without them, asks for a sync, and then queues the originals. A resent edit is a no-op, so nothing is doubled, and the old
priority keeps the order right. The editor's rescue, and the browser's second store, are gone. If servers still lack what the edits rest on after that sync, the cluster has lost
it, and the edits that name it are handed back.

**Wrong guesses.** My first plan kept the rescue, and only made it wait for a sync. A second open tab with the same edits in memory would still send the originals at the heal.
I then meant to drop what the edits rest on straight after the sync, and check their names at once. But a snapshot forgets retired writers, so a copy cannot tell a shape that
a colleague deleted from one that was lost, and would have handed back sound edits after a mere cut. Hence the trial with the old needs first.

The model tester `folder` then found that the journal was rewritten in the same step as edits were handed back, so a client that was killed while it printed them lost 1,556 of 2,000 untold.
The rewrite now waits for a step in which no such event is queued. It also found that a rewrite dropped the notes on shapes of edits that were aside.

**Tests.** `crates/copy/tests/transcripts/aside.rs`, and `web/tests/stranded.test.ts`.

**Cost.** After a real loss of data, a run's edits that follow one which names a lost shape are listed, where the rescue made them again. Edits that are aside are out of their
author's sight. A run that starts while older edits are aside sets its predecessor's unsaved ones aside with them.
