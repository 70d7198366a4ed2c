# commands-15: a saved request failed on the other route

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** A rename that was applied through the socket gave exit status 1 when its request file was used with
credentials, and the reverse gave `EPERM`.

**Cause.** The mount appends a signature to the groups of a request. A direct client sent those words as groups, and
signed nothing itself.

**Fix.** A direct client signs when it can read `client.pem`, and removes a signature before it submits.

**Failed attempt.** It first recognized a signature by verifying it. `an_image_of_this_version_opens` showed that new
credentials then broke saved requests, so a marker now precedes the signature.

**Tests.** `socket_calls::saved_request_gives_its_result_on_the_other_route`.
