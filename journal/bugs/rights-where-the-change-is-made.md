# Rights where the change is made

**Found by** the model testers `access` and `operator`.

| how it showed | cause | fix |
|---|---|---|
| An administrator who was removed during a cut got ten-year tokens at the heal | The caller was judged at the headers, by the old register, and the change was made on the new one | `write_as` judges the caller again, and adds the account and the token to the compare-and-set. Judging again alone would leave the gap until the arbiter's ruling |
| A removed user finished an import, or changed the roster, by holding back the body | Only WebSockets watched for the end of a sign-in | Every API request and its answer watch too. The roster's routes read their body first |
| A server with a full disk served a removed user for as long as it was full | Its gate kept the last register | From a disk's failure or hang until the server has caught up, tokens open only status and metrics, which alerts need. My first fix reopened the gate at each retry of the disk |
| A token that expired while a server was down worked there if it started cut off (a known issue) | Its date then rests on the last cut | A token that has expired by the server's own clock gets 503 until other sites have told the date |
| No token could be revoked while the first server was cut off | It answered 504, "may still take effect", though it had only tried to read | That is a 503, so the command goes on. It first probes for a server that is not frozen |
| A Kelvin sign took `kari@`; `email_verified: false` in UserInfo was ignored; moving a link left the old user signed in, and free to be claimed | Lower case alone; UserInfo was skipped; only the new user was signed out | Names must agree in both cases; UserInfo is asked unless the ID token vouches; the old user is signed out and linked to nobody |

**Cost.** Concurrent changes by one user conflict, and are tried again. Listing users needs the arbiter. Where a provider gives
no `email_verified`, an administrator must be linked by command.

**Not fixed.** If an address passes to somebody else before its user's first sign-in, the provider vouches for the newcomer, and
Loft has nothing else to go by. Refusing every first sign-in until `loft user link` would end that, and sign-in by name with it.
Disabling somebody at the provider does not end a sign-in, since the provider does not tell Loft; `loft user remove` does.

**Tests.** `an_administrator_who_is_removed_while_a_server_is_cut_off_changes_nothing_at_the_heal`,
`a_token_that_may_have_expired_is_left_for_another_node_to_judge`,
`removing_a_user_ends_an_upload_and_a_download`, `a_full_disk_stops_acknowledgements_and_says_so_until_there_is_room`, and those
in `crates/access/src/link.rs`.
