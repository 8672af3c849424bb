# A closed site with one dead server

**Found by** a model tester. `loft layout sites` took a layout from a site with one dead machine. That server stayed missing, so `sync`, exports and releases waited until a write-off.

**Cause.** A closed site's servers are all missing at first, since its old set can save until the last step. Each was let go only on its own word.

**Fix.** The last step notes that set in the register. Once most of it have handed over as witnesses, the rest go too: any majority that saved an edit includes one of them, and nothing is saved there afterwards.

Two simpler ways were wrong. Retiring the silent servers at the last step leaves one that dies a moment later, and a batch may be saved after the witnesses' word. A majority of whoever is missing at the site would count servers that were given up earlier, and may have saved edits by themselves.

**Cost.** A key in the register, from level 9. A server that is missing from an earlier closure still needs a start or a write-off.

**Tests.** `most_of_a_closed_site_vouch_for_a_server_that_dies_before_or_after`, `they_may_do_so_one_after_another_but_not_from_an_empty_folder`.
