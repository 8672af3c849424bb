# A command was refused by its own first try

**Found by** a tester, with `record-freeze-command-fails-on-its-own-retry`.

**How it showed.** `loft freeze` said that its name was taken, by the freeze that it had just made at a server which then died.

**Cause.** Every `PUT` and `DELETE` is repeated at the next server, whose refusal was passed on as if nothing had been done.

**Fix.** After a try that may have acted, a 404 or 409 says so. That covers thaws and branches too. Taking the refusal for success would be
wrong where the name was in use before.

**Test.** `a_repeat_that_is_refused_says_that_its_first_try_may_have_acted`.

**Cost.** The command still exits with 1, and a person must look.
