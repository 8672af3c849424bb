# Two shapes with one identity in one equation

| | |
|---|---|
| found by | The simulator: seed 2999200780 |
| how it showed | A copy panicked when its user defined `S6.x = P.x1 + S17.w` during a fork. |
| cause | A modified client had given S6 and S17 one identity. The definition then named one shape twice, so the layout dropped it, and the author expected to find it. |
| fix | The edit is refused, with the cause. Equal identities themselves remain a known issue. |
| test | None. The seed was one, [until it had moved](../dice-of-their-own.md) |
