package transport

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestReplayFilterAdmitsEachCommitOnce(t *testing.T) {
	const base = 1 << 50
	filter := &ReplayFilter{highestID: base}
	for _, step := range []struct {
		name               string
		id                 uint64
		isCommit, expected bool
	}{
		{"first commit", base + 1, true, true},
		{"its replay", base + 1, true, false},
		{"commit after a gap", base + 5, true, true},
		{"overtaken commit", base + 2, true, true},
		{"its replay", base + 2, true, false},
		{"commit of a connection with a higher base", 2 * base, true, false},
		{"commit of a connection with a lower base", base / 2, true, false},
		{"read of another connection", 2 * base, false, true},
		{"commit after those of other connections", base + 6, true, true},
		{"read at the largest gap", base + 6 + maxRequestIDGap, false, true},
		{"commit after that read", base + 7 + maxRequestIDGap, true, true},
		{"replay from before the window", base + 6, true, false},
	} {
		request := &api.Request{Id: step.id, Body: &api.Request_Read{Read: &api.Read{}}}
		if step.isCommit {
			request.Body = &api.Request_Commit{Commit: &api.Commit{}}
		}
		if actual := filter.AdmitRequest(request); actual != step.expected {
			t.Errorf("%s: AdmitRequest is %t for ID %d, expected %t", step.name, actual, step.id, step.expected)
		}
	}
}
