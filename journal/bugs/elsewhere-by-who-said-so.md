# `elsewhere`, by who said so

**Found by** a tester (`record-saved-elsewhere-is-only-here`).

**How it showed.** A client said `saved` with `elsewhere` for an edit that only its own site had.

**Cause.** The copy marked an edit when it was sent, whichever site then saved it.

**Fix.** It goes by the message that proves the edit saved: from a server of another site, or a receipt from a proxy. `Event::Saved` carries that.

**Test.** `an_edit_is_saved_elsewhere_only_if_another_site_has_said_so`. **Cost:** none.
