# Same size shortened an upright valve

A model tester chose **Same size** for a level and an upright valve. The second went from 270 to 180 long, and its pipe was cut by that.

**Cause.** The button tied width to width, whatever the facings.

**Fix.** Fittings that face across each other are tied length to length.

**Test.** `same_size_gives_a_level_and_an_upright_valve_one_length`.
