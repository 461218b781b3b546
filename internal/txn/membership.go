package txn

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// refuseLateCancellation ends a commit that makes a leaving member active, as the command of
// format version 2 would. The node may already have left.
func (m *Manager) refuseLateCancellation(c *transaction, commit *api.Commit) (isRefused bool) {
	if m.id != api.MetadataPartitionID || len(commit.Conditions) != 1 || len(commit.Mutations) != 1 || string(commit.Mutations[0].Key) != api.MembershipKey {
		return false
	}
	// An update is a compare-and-swap, so its condition has the previous membership.
	previous, next := &api.Membership{}, &api.Membership{}
	if proto.Unmarshal(commit.Conditions[0].Value, previous) != nil || proto.Unmarshal(commit.Mutations[0].Value, next) != nil {
		return false
	}
	index := slices.IndexFunc(previous.Members, func(member *api.Member) bool {
		return member.HasBegunRemoval() && next.GetMember(member.Id).GetState() == api.MemberState_MEMBER_STATE_ACTIVE
	})
	if index < 0 {
		return false
	}
	m.respond(c, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "%v", api.NewLateCancellationError(previous.Members[index].Id)))
	m.abort(c, api.AbortCause_ABORT_CAUSE_CONDITION_FAILED)
	return true
}
