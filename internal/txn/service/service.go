package service

import "github.com/handoffdb/handoffdb/api"

// Service is one mechanism of a leader. It exists for one Leadership, and owns its state.
type Service interface {
	// Tick starts the work that is due, and reports whether it should be called again soon.
	// isSweepDue is set for the first call, and then at most once per SweepInterval.
	Tick(isSweepDue bool) (isBusy bool)
	// Freeze makes the last proposals before the seal of a handoff.
	Freeze()
	// Close follows the end of the leadership, with or without a handoff.
	Close()
}

// Passive gives the Service that embeds it methods that do nothing.
type Passive struct{}

func (Passive) Tick(bool) (isBusy bool) { return false }
func (Passive) Freeze()                 {}
func (Passive) Close()                  {}

// RejectUnhandled answers a call whose type no service of a partition executes.
func RejectUnhandled(call Call) {
	call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "request %T is not for a partition", call.GetRequest().Body))
}
