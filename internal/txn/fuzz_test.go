package txn

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// requestGenerator fills any field of a request, from domains that are small
// enough for requests to interact.
type requestGenerator struct{ *rand.Rand }

func drawElement[T any](g requestGenerator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g requestGenerator) fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case g.IntN(30) == 0:
		case field.Name() == "participants":
			for _, id := range drawElement(g, []uint64{1}, []uint64{1, 2}, []uint64{2, 1}, []uint64{1, 1}, []uint64{0, 1}) {
				message.Mutable(field).List().Append(protoreflect.ValueOfUint64(id))
			}
		case field.IsList():
			for list := message.Mutable(field).List(); g.IntN(2) == 0; {
				list.Append(g.drawValue(field, list.NewElement()))
			}
		case field.Name() != "range" || g.IntN(3) == 0:
			message.Set(field, g.drawValue(field, message.NewField(field)))
		}
	}
}

func (g requestGenerator) drawValue(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	switch field.Name() {
	case "id", "transaction_id", "transaction_ids", "fenced_ids":
		id := api.NewTransactionID(drawElement(g, 0, servicetest.StartTime, math.MaxInt64), g.Uint64N(2), drawElement[uint64](g, 1, 1, 2))
		return protoreflect.ValueOf(id[:])
	case "value":
		return protoreflect.ValueOf([]byte(drawElement(g, "", "7", "9223372036854775807", largeValue)))
	case "epoch":
		return protoreflect.ValueOf(drawElement[uint64](g, 0, 0, 0, 0, 1))
	case "timeout_ms":
		return protoreflect.ValueOf(drawElement[uint32](g, 1, 3000))
	}
	switch field.Kind() {
	case protoreflect.MessageKind:
		g.fillMessage(zero.Message())
		return zero
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(drawElement(g, "a", "a\x00", "b", "\xff")))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(drawElement(g, "", "text"))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(g.IntN(4) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(g.IntN(field.Enum().Values().Len())))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return protoreflect.ValueOf(drawElement(g, math.MinInt64, -1, 0, 1, 2*servicetest.StartTime, 3*servicetest.StartTime, math.MaxInt64))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(g.Uint32N(3))
	}
	return protoreflect.ValueOf(g.Uint64N(4))
}

func (g requestGenerator) drawRequest() *api.Request {
	request := &api.Request{}
	name := drawElement[protoreflect.Name](g, "statement", "statement", "statement", "commit", "commit", "commit", "finish", "release", "finish",
		"status", "read", "read", "keep_alive", "pin", "unpin", "resolve_absent", "list_transactions", "drain")
	g.fillMessage(request.ProtoReflect().Mutable(request.ProtoReflect().Descriptor().Fields().ByName(name)).Message())
	return request
}

// FuzzManager sends arbitrary requests between leader changes. Nothing may panic,
// every request must end, and no state may remain after the timeouts.
func FuzzManager(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		leader, g := newFixture(t), requestGenerator{rand.New(rand.NewPCG(seed, 0))}
		var calls []*servicetest.Call
		for range 150 {
			switch g.IntN(50) {
			case 0:
				leader.startTerm()
				calls = nil
			case 1:
				leader.switchLeader()
				calls = nil
			case 2:
				chunk, _ := leader.manager.ExportChunk(nil)
				leader.logChunk(chunk)
			case 3, 4:
				leader.advanceTime(woundDelay)
			case 5, 6, 7, 8, 9, 10, 11, 12:
				leader.RunPending()
			default:
				calls = append(calls, leader.submit(g.drawRequest()))
			}
		}
		for range 2 * api.IdleTimeout / time.Second {
			leader.advanceTime(time.Second)
			leader.AnswerPeerCalls(&api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)})
		}
		for _, call := range calls {
			if !call.IsAnswered {
				t.Errorf("request {%v} has no response", call.Request)
			}
		}
		m, state := leader.manager, leader.Partition.State
		if m.Tick() || m.snapshots.HasPendingPin() || m.GetMemoryBytes()+len(m.queues.queuesByKey)+m.reader.waitingReads.Len()+len(state.Owners)+len(state.UndoCursor) != 0 {
			t.Errorf("state remains: %d transactions of %d bytes, %d key queues, %d waiting reads, a pending pin: %t, {%v}",
				m.GetOpenCount(), m.GetMemoryBytes(), len(m.queues.queuesByKey), m.reader.waitingReads.Len(), m.snapshots.HasPendingPin(), state)
		}
	})
}
