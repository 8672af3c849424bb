# The description forbade real answers

**Found by.** A tester, with `api-openapi-refuses-real-answers`.

**How it showed.** A client that checked answers against `openapi.yaml` failed on the reason `gap`, a mention's key, and the `next` of comments.

**Cause.** Only the file's form was checked, and never against the program.

**Fix.** The process tests' one way to call the API now holds each answer to its schema, and each parameter of a request that succeeds to the file. That failed 11 of 155 tests, and also found the reason `empty`, a draft's `thread`, the inbox's `next` and the `branch` of `drafts`.

**Test.** `harness/description.rs`, by way of every test that calls the API.

**Cost.** The tests build two more libraries, for YAML and JSON Schema. Bodies of requests are not checked.
