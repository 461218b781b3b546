# A client kept a connection that a proxy had left half open

Found by a model tester, on real processes.

**Symptom.** A client committed nothing for 120 s, while new connections through the same proxies worked.

**Cause.** Only TCP's timeouts detected a dead connection, and the proxy's kernel satisfied them.

**Fix.** A connection that owes a response, even to a cancelled request, sends a `GetRoutes` after 2 s without a received byte, and fails after 10 s. A large request ahead of that adds a second per 64 KiB: with a fixed timeout, a slow link could never deliver it.

**Cost.** A goroutine and a timer per connection, and one more size computation per request. The connections to a node that pauses for over 10 s are dialed again.

**Test.** `TestSilentConnectionIsReplacedAcrossShortCalls`. `TestConnectionWithWaitingRequestStaysOpen` covers a long lock wait.
