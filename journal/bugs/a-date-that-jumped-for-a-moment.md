# A date that jumped for a moment

| | |
|---|---|
| found by | The model tester `disk` |
| how it showed | Both clocks of one server of nine jumped two years, with nobody down. It deleted its whole history, for good, and `loft status` said that all was well. 0.2.0 does the same. |
| cause | Until peers answered, a step counted as a jump for the time, but as a pause for the date, so that no token would outlive its end. The history is tidied by that date, and the jump itself fired the timer. |
| fix | A step in doubt counts for neither. It goes into the date's *doubt*, so a token that may have expired gets 503, and nothing is deleted. Offsets now have one bound, except where a step is measured. |
| test | `its_date_takes_no_step_until_peers_bear_that_out_and_is_in_doubt_meanwhile` |

Being late is safe for deleting, and being early is safe for admitting. One number cannot be both.
