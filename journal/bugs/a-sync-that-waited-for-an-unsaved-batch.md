# A sync that waited for an unsaved batch

**Found by** the model testers `disks` and `record`, each alone. `core` isolated the second cause.

**How it showed.** One server lost its links to its two neighbours, and kept those to other sites. `sync`, exports and releases hung everywhere.

**Cause.** A `sync` waited for all that any answering server had accepted, and that server had a batch which could never be saved. It also kept its second connections, since only first ones were
counted before sending copies away, so spares gave it such batches even when nobody was editing at the cut.

**Fix.** A batch is waited for only while those that have it and those that have not answered make a majority of its site. Each further report narrows the target, which replaced the retries. A peer that
answers for another does the same, and answers once it shows the result. My first version let it answer at the first majority; the simulator found reports whose order never changed.

**Tests.** `lasting.rs` in the server's scenarios, and the simulator's new check of progress while faults last. **Cost:** none.
