# The gateway did not throttle denied calls

Found by a model tester by reading, and confirmed on real processes.

**Symptom.** A restricted certificate could have calls denied as fast as it sent them, and denials pass no admission.

**Cause.** Only the node's own port had the limit of 1,000 a second.

**Fix.** Both share `security.DenialLimiter`, which pauses the connection's reader. Delaying the answers instead would hold the gateway's slots for calls.

**Test.** `TestFloodOfGatewayDenialsIsThrottled` in `e2e`.
