# A label that lost its line breaks

**Found by** the model tester `t-web`.

**How it showed.** Adding a letter to a label of several lines, as a drawing's import makes, saved it on one line.

**Cause.** A text box drops line breaks, so the page showed spaces for them, and saved what it showed.

**Fix.** The box shows each as `↵`, and saves that as a line break. In a text that had no line break, a `↵` stays what it is.

**Test.** "a label keeps its line breaks when it is edited", which failed before.

**Cost.** A text that has both line breaks and `↵` comes back from an edit with line breaks for both. A carriage return comes back as a line feed.

**A test changed.** "what is typed is read as it was meant" had expected a space in the box, and now expects the `↵`.
