# A provider's fault, or its refusal

**Found by** model testers, with mocks and by reading.

**How it showed.** Google's `internal_failure` and `deleted_client` signed people out. A bare 401 signed nobody out. Keycloak turns away whoever lacks its role `offline_access`.

**Cause.** Only the word was read, against a list, and an answer with no word counted as none. The scope was asked of every provider that lists it.

**Fix.** The status counts too. 400, 401 and 403 refuse, with any word or none, unless the word is a known fault or is about the client. A 500 refuses only with one of three words about a person, as Dex's does. Keycloak, which is known by its path, gives a refresh token unasked, and is not asked.

Asking again with a made-up token, to tell a gateway from the provider, was rejected: a provider that refuses with a bare 401 says the same of that.

**Test.** `only_a_word_about_the_person_is_a_refusal`, `any_refusal_of_a_person_ends_the_sign_in_and_no_other_error_does` and `keycloak_is_not_asked_for_offline_access`. No real Keycloak was run.

**Cost.** A gateway that answers a bare 403 for the token route alone signs people out. At Keycloak, a sign-in ends with the session there, after 10 hours by default.
