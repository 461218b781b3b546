package cut

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A client relays a cut's requests and replies, and could change their timestamps. The receiver cannot ask
// the sender, so that one signs them. A signature only proves that some partition's clock has reached a timestamp.

func signTimestamp(environment *service.Environment, timestamp int64) uint64 {
	mac := hmac.New(sha256.New, environment.SigningKey[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(timestamp)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// isTrustedTimestamp reports whether a client may pass timestamp to leader. A node of format version 4 signs none.
func isTrustedTimestamp(leader *service.Leadership, timestamp int64, signature uint64) bool {
	return timestamp <= leader.GetMaxClientTimestamp() || signature == signTimestamp(leader.Environment, timestamp)
}

// executeCall passes the api.Cut of call to execute, unless leader must not trust its timestamp.
// execute responds with nil to a copy of a step that another copy answers.
func executeCall(leader *service.Leadership, call service.Call, execute func(request *api.Cut, respond func(*api.CutReply))) {
	respond := func(reply *api.CutReply) {
		if reply == nil {
			call.Respond(nil)
			return
		}
		if call.IsFromClient() {
			reply.ClockSignature = signTimestamp(leader.Environment, reply.Clock)
		}
		call.Respond(&api.Response{CutReply: reply})
	}
	if request := call.GetRequest().GetCut(); !call.IsFromClient() || isTrustedTimestamp(leader, request.Timestamp, request.TimestampSignature) {
		execute(request, respond)
	} else {
		respond(&api.CutReply{})
	}
}
