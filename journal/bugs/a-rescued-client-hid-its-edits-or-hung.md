# A rescued client hid its edits, or hung

**Found by** a model tester, with `clients-rescue-hides-own-edits-and-loses-a-move` and `clients-rescued-client-never-answers-again`. A third case was read in the code.

**How it showed.** After `rescued`, a client's unsaved edits were out of sight, and two saved moves of 100 gave 100. With no folder and nothing unsaved, it never answered again. A stranded client that went offline would say `rescued` though the cluster had lost nothing.

**Cause.** The process that goes on took requests while those edits were set aside, and its `ready`, which says so, is not shown. Its handover asked for all that the client had seen, the lost edit too. And an offline copy is served by no node, which was taken for proof.

**Fix.** It syncs before it takes a request, and prints `set_aside` if that takes over 30 s. The handover leaves out what no edit rests on. The wait for proof runs only while the copy is online.

**Tests.** `a_rescued_copy_shows_its_own_unsaved_edits_before_it_takes_more`, `a_rescued_copy_with_no_folder_and_nothing_unsaved_goes_on`. The third case has none, since it would have to wait for something not to happen.

**Cost.** The first request after a rescue waits for a sync.
