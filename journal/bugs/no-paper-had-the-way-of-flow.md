# No paper had a check valve's way of flow

Two model testers reversed a check valve. The PCF and the spool's sheet kept their bytes, so the welder had an even chance.

**Cause.** Neither read `facing`.

**Fix.** `Component::inlet` is the port that lies furthest against the facing. The PCF has `FLOW`, and the sheet has the valve's type, an arrow, and the welds that the flow enters and leaves by. The comparison marks the same port. A facing says nothing about a riser, so `right` and `up` now mean upwards there, and the editor's turns keep that sense.

**Tests.** `a_welded_valve_has_its_type_and_its_way_of_flow_on_every_paper`, `a_check_valve_on_a_riser_still_flows_upwards_when_all_is_turned`.
