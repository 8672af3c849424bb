# A colleague who looked like a problem

| | |
|---|---|
| found by | CI, when `piping.test.ts` failed once; a model tester found the cause |
| how it showed | "A branch that is left hanging is marked" wants no pixel of the problem colour while a colleague has the pipe selected. It failed in 2 of 2 runs in which that colleague's random colour was `#d9480f`, and in 0 of 46 others. |
| cause | Three of the eight colours for colleagues were red, orange or amber, like the marks of problems and pending constraints. |
| fix | Every colleague's hue is at least 40° from those marks. The harness also fixes the colours of a scenario's people, since other tests count pixels too. |
| test | `web/tests/colours.test.ts`, which needs no browser |
| cost | The eight colours are closer to each other. |

Three tests also asked the kernel for a free port, closed it, and gave it to a program later. Any outgoing connection could take it meanwhile. They now
use ports that the kernel never hands out. The only other random input is the tag in new ids, which tests read from the selection.
