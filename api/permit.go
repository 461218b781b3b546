package api

import "time"

// MaxPermitRequestDelay is how long a node leaves an AcquirePermits unanswered. With
// thousands of clients, repeating them more often would cost a large part of its capacity.
const MaxPermitRequestDelay = 5 * time.Second

// MaxLeaderWatchDelay is how long a node leaves a GetRoutes with after_leader_version unanswered.
const MaxLeaderWatchDelay = 20 * time.Second

// IsLeaderWatch reports whether the node answers query only once a leader has changed.
func (query *GetRoutes) IsLeaderWatch() bool {
	return query.GetLocalLeaders() && query.AfterLeaderVersion != nil
}

// IsLongPoll reports whether a healthy node may leave the request unanswered for seconds.
func (r *Request) IsLongPoll() bool {
	return r.GetAcquirePermits() != nil || r.GetGetRoutes().IsLeaderWatch()
}

// HasPermit reports whether the request used a permit, so that its response describes the loop's window.
func (r *Request) HasPermit() bool {
	return r.Permit.IsRefusable() || r.Permit == Permit_PERMIT_GRANTED
}

// IsRefusable reports whether an overloaded loop refuses a request with this permit.
func (p Permit) IsRefusable() bool { return p == Permit_PERMIT_ASSUMED || p == Permit_PERMIT_BORROWED }

// IsUngranted reports whether the request begins a transaction or a read, without a permit
// that the node has granted.
func (r *Request) IsUngranted() bool {
	if r.Permit != Permit_PERMIT_UNSPECIFIED {
		return r.Permit.IsRefusable()
	}
	switch body := r.Body.(type) {
	case *Request_Statement:
		return !body.Statement.GetHeader().GetStarted()
	case *Request_Commit:
		// Every commit on several partitions is marked as started.
		return !body.Commit.GetHeader().GetStarted() || body.Commit.IsOneShot()
	case *Request_Read, *Request_Pin:
		return true
	}
	return false
}

// IsOneShot reports whether no statement precedes the commit, which then has one of the first sequence numbers.
func (c *Commit) IsOneShot() bool {
	return c.GetHeader().GetEpoch() == 0 && c.GetHeader().GetSequence() <= uint64(len(c.GetParticipants()))
}
