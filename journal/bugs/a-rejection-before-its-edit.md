# A rejection that came before its edit

**Found by** the simulator (seed 3500004482), and explained by a model.

**How it showed.** One side of a fork made a shape and a definition in one saved edit. At rest the shape was nowhere.

**Cause.** Two edits had one time, so the ruling that rejected the definition did not list its edit. A trailing copy records such a rejection at once. When the edit's
cut came, the rejection passed for a trace of the edit, which was dropped as a repeat. A clone's edit with a start of its own was renamed instead, which brought the rejected definition back.

**Fix.** Settlement goes by a layout's contents alone (`trace_in_contents`). A copy still takes a rejection as proof that its edit was saved, which it is. That costs nothing.

**Test.** `an_edit_is_kept_though_settlement_hears_of_its_rejected_definition_first`, in `crates/layout/tests/twins.rs`.
