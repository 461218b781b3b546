package e2e

import (
	"testing"
)

func TestMoveRefusesSourceThatIsNoMember(t *testing.T) {
	startCluster(t).requireCommandFailure("node 99 is not a member", "partition", "move", "1", "--from", "99", "--to", "2")
}
