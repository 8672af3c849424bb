# A PCF gave unlike parts one item

**Found by** model testers, one of them with the readers pcf2iso and Quetzal.

| how it showed | cause | fix |
|---|---|---|
| Reducers to 80 and to 50 were one item, and so were a gate valve and a check valve | The first description of a code stood, and a valve's lacked its type | A description has the type. Unlike things that would share a name each get a longer one |
| `sea water` and `sea-water` were one pipeline, and `Fuel` and `fuel` two | Spaces became hyphens, and case counted | The same naming. Systems go by their key, as in problems |
| Angle and three-way valves were straight ones, and a pump had no symbol | The record went by the kind alone | It goes by where the ports are |

A release from before level 9 keeps its file, so that a PCF which the shop has still verifies.

**Tests.** `pcf.rs` in the exchange tests.

**Cost.** A part number that covers several sizes is lengthened only in a file that has more than one of them.
