# A scale without its comma, and a row that stayed

**Found by** the model tester `t-web`.

| how it showed | cause | fix | browser test |
|---|---|---|---|
| A scale that was typed as `2,5` imported a drawing at 25 mm a pixel. An export's region had the same boxes. | An English Chromium drops a comma that is typed into a box of the type `number`. | They are text boxes, and are read as every other length is. | "reads a decimal comma in a scale, and guesses at none" |
| After `A.flow := B.w * 2` was rejected, the inspector went on showing a flow of 160. | Rows were added and updated, and never removed. | A row goes with its attribute. | "an attribute goes from the inspector with its rejected formula" |

Each test failed before its fix.
