# A hidden layer showed

**Found by** a model that read the code. The manual admitted it.

**How it showed.** Prices on a drawing's hidden layer showed to every viewer once it was imported.

**Cause.** The import only reported that a cell was hidden.

**Fix.** A hidden cell, and all that is in it, is left out and named. That happens after the cells are placed, so an edge that shows keeps its route.

**Test.** `what_is_hidden_is_left_out_and_named`.

**Cost.** Whoever wants a hidden layer must show it in draw.io first.
