# Pictures that hid things

**Found by** the model testers `files` and `papers`.

**How it showed.** In an SVG, a sea water pipe was painted over a ballast valve that sits on it, and a pump over its tag. The label of a shape with no size was missing from SVG and DXF.

**Cause.** Systems were painted one after another, by name. A label's font was fitted to a height of 0.

**Fix.** The SVG has a layer for each system in each of the screen's tiers, and labels last. A font of 0 becomes the usual one, on the screen too. One layer for each run of the
screen's exact order would be exact among boxes as well, but a ship would have tens of thousands.

**Test.** `a_picture_has_what_the_screen_shows`. **Cost.** An SVG that an earlier release exported no longer verifies. A draw.io export keeps one layer for each system, since it is for editing.
