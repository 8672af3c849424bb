# A resting machine and an unfit program

**Found by.** A tester, with `operator-upgrade-restarts-machine-into-unfit-program`.

**How it showed.** A machine whose layouts all rested restarted into a program two levels ahead, and they no longer opened.

**Cause.** Only running servers compared levels. The machine saw only that the program starts.

**Fix.** The machine makes the same check, by its mirror's level.

**Test.** `a_machine_with_no_server_awake_does_not_restart_into_a_program_that_is_too_new`.

**Cost.** None.
