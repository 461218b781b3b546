package sim

import "testing"

func TestStatementThatIsResentToClientWithOlderRoutesCommits(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		_, token, err := s.store.ExecuteDetached(s.newContext(), s.beginAtFirstKey(), newPutsStatement("earlier", firstKey, secondKey))
		s.requireSuccess("execute", err)
		s.splitAtKey([]byte("p"))
		informed := s.control.connectClient(s.getClientConfig())
		s.requireValue(informed, []byte("q"), "")
		statement := newPutsStatement("resent", firstKey)
		_, _, err = informed.ExecuteDetached(s.newContext(), token, statement)
		s.requireSuccess("send the statement", err)
		_, token, err = s.store.ExecuteDetached(s.newContext(), token, statement)
		s.requireSuccess("resend the statement", err)
		s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token))
		s.requireValue(s.store, secondKey, "earlier")
	})
}
