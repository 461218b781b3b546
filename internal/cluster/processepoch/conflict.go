package processepoch

// Conflict is a peer's reason to refuse a process. At least one field is set.
type Conflict struct {
	// NewerEpoch is that of the process that has superseded the refused one, or 0.
	NewerEpoch uint64 `json:"newer_epoch,omitempty"`
	// RunningAddress is where another process of the node answers, or "".
	RunningAddress string `json:"running_address,omitempty"`
}

func (c *Conflict) Error() string {
	if c.RunningAddress != "" {
		return "another process with the same node ID is running at " + c.RunningAddress
	}
	return "another process with the same node ID has superseded this one"
}

// History is what a refused process has experienced so far.
type History struct {
	// WasSuperseded is set if the process began with ActionRestart.
	WasSuperseded bool
	// WasAdmitted is set once any peer has admitted the process.
	WasAdmitted bool
	// HasRecovered is set once all other voters of any partition have answered it.
	HasRecovered bool
}

// Action is what a process does about a Conflict.
type Action int

const (
	// ActionContinue leaves it to the other process to yield.
	ActionContinue Action = iota
	// ActionWait keeps asking the peers, which admit the process once the other stops.
	ActionWait
	// ActionRestart starts a new process with an epoch above NewerEpoch. The replicas may
	// lack what the other process acknowledged, so they must recover again.
	ActionRestart
	// ActionExit ends the process.
	ActionExit
)

// SelectAction ends only a process that was started beside a running one. Any other
// returns to service unattended.
func (c *Conflict) SelectAction(history History) Action {
	isSuperseded := c.NewerEpoch != 0
	switch {
	case !isSuperseded && history.HasRecovered:
		return ActionContinue
	case c.RunningAddress != "" && !history.WasSuperseded && (!isSuperseded || !history.WasAdmitted):
		return ActionExit
	case isSuperseded:
		return ActionRestart
	}
	return ActionWait
}
