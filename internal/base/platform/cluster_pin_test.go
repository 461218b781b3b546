package platform

import (
	"errors"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestClusterPinFollowsOnlyAnUpgrade(t *testing.T) {
	var (
		released  = NodeCluster{}
		formatOne = NodeCluster{Affiliation: api.Affiliation{Lineage: "a"}}
		upgraded  = NodeCluster{Affiliation: api.Affiliation{Identity: "x", Lineage: "b"}}
		founded   = NodeCluster{Affiliation: api.Affiliation{Identity: "y"}}
	)
	testCases := []struct {
		name          string
		first, second NodeCluster
		// expectedIdentity is pinned after both nodes.
		expectedIdentity           api.ClusterIdentity
		isAdmitted, isOtherCluster bool
	}{
		{"mixed builds", released, formatOne, "", true, false},
		{"upgrade", released, upgraded, "x", true, false},
		{"node that awaits the upgrade", upgraded, formatOne, "x", false, false},
		{"new cluster beside one without identity", formatOne, founded, "", false, true},
		{"node without identity beside a new cluster", founded, released, "y", false, true},
		{"two identities", upgraded, founded, "x", false, true},
		{"two foundings without identity", released, NodeCluster{FoundingDigest: "other"}, "", false, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			pin := NewClusterPin("")
			if _, err := pin.Admit(testCase.first); err != nil {
				t.Fatal(err)
			}
			_, err := pin.Admit(testCase.second)
			if (err == nil) != testCase.isAdmitted || errors.Is(err, ErrOtherCluster) != testCase.isOtherCluster || pin.GetIdentity() != testCase.expectedIdentity {
				t.Errorf("Admit = %v with identity %q, expected %+v", err, pin.GetIdentity(), testCase)
			}
		})
	}
}
