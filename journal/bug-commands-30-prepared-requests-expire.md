# commands-30: after a session's eviction, every new prepared request gave `Expired`

**Found by** a tester of the core, a model.

**Cause.** Only the refusal of a plain change made the client forget its session.

**Fix.** The refusal of a prepared request does too. Test: `session_in_which_a_prepared_request_has_expired_is_replaced` in `varve-client`.
