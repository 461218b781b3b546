package api

import "strings"

// GetName returns the state as commands and metrics show it, such as "leader".
func (s ReplicaState) GetName() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "REPLICA_STATE_"))
}
