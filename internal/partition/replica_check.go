package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// HandleDigestRequest calls respond on the loop of the request's partition.
func (s *ReplicaStore) HandleDigestRequest(request *api.GetDigest, respond func(*api.Response)) {
	w := s.getWorker(request.PartitionId)
	w.loop.Post(func() {
		if r := w.replicasByID[request.PartitionId]; r == nil || r.state == nil {
			respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "node %d has no data of %s", w.nodeID, api.FormatPartitionName(request.PartitionId)))
			return
		}
		w.digests.HandleRequest(request, respond)
	})
}

func (l *leader) handleLogCheck(c *call, request *api.LogCheck) {
	if !l.worker.directory.IsActive(format.ReplicaChecks) {
		refuseCall(c, "replica checks need format version %d, which is not active", format.ReplicaChecks)
		return
	}
	l.Propose(&logpb.Command{Body: &logpb.Command_CheckId{CheckId: request.CheckId}}, func(storage.Effects) {
		l.announcesCommit = true
		l.respondWithRoute(c)
	})
}
