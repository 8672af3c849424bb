# Half a number

**Found by** a tester, with `browser-switching-windows-saves-half-a-number`.

**How it showed.** Typing 12, looking at another tab and typing 50 saved 12 and then 50.

**Cause.** A box committed on every `blur`, its window's too, and selected all on every `focus`.

**Fix.** An element that is still the active one has not been left. Boxes, the prompt on the canvas, the form for many shapes and what is held while typing all ask that.

**Test.** "looking at another tab saves no half-typed number".

**Cost.** A whole number is not saved either, until its box is entered or left.
