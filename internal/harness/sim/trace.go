package sim

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// embeddedMessages gives the type of each bytes field that holds a message.
var embeddedMessages = map[protoreflect.FullName]proto.Message{
	"handoffdb.RaftMessage.message":        (*raftpb.Message)(nil),
	"handoffdb.SnapshotOffer.message":      (*raftpb.Message)(nil),
	"handoffdb.PeerMessage.snapshot_chunk": (*peerpb.SnapshotChunk)(nil),
	"handoffdb.HandoffChunk.contexts":      (*logpb.TransactionContexts)(nil),
	"handoffdb.LogEntry.data":              (*logpb.Command)(nil),
}

// traceMessage traces any message but a ping.
func (s *Scheduler) traceMessage(verb string, route Link, message proto.Message) {
	if s.trace == nil {
		return
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); peerMessage.GetRaftFrame() != nil {
		visitFrameMessages(route, peerMessage.GetRaftFrame(), func(single *peerpb.PeerMessage) { s.traceMessage(verb, route, single) })
	} else if peerMessage.GetPing() == nil {
		s.writeTrace("%s %s->%s %s", verb, formatEndpoint(route.From), formatEndpoint(route.To), FormatMessage(message.ProtoReflect()))
	}
}

// FormatMessage prints the non-zero fields of message on one line. It decodes
// embedded messages and abbreviates the entries of a Raft message to a count.
func FormatMessage(message protoreflect.Message) string {
	var parts []string
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !message.Has(field) {
			continue
		}
		value := message.Get(field)
		var text string
		switch {
		case field.IsMap():
			text = fmt.Sprint(value.Map().Len())
		case field.FullName() == "handoffdb.RaftMessage.entries":
			text = fmt.Sprint(value.List().Len())
		case field.IsList():
			var elements []string
			for index := range value.List().Len() {
				elements = append(elements, formatValue(field, value.List().Get(index)))
			}
			text = fmt.Sprint(elements)
		default:
			text = formatValue(field, value)
		}
		parts = append(parts, fmt.Sprintf("%s:%s", field.Name(), text))
	}
	return "{" + strings.Join(parts, " ") + "}"
}

func formatValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return FormatMessage(value.Message())
	case protoreflect.EnumKind:
		return string(field.Enum().Values().ByNumber(value.Enum()).Name())
	case protoreflect.BytesKind:
		return formatBytes(field, value.Bytes())
	}
	return value.String()
}

func formatBytes(field protoreflect.FieldDescriptor, data []byte) string {
	if prototype, found := embeddedMessages[field.FullName()]; found {
		if embedded := prototype.ProtoReflect().New(); proto.Unmarshal(data, embedded.Interface()) == nil {
			return FormatMessage(embedded)
		}
	}
	if len(data) == api.TransactionIDBytes && strings.Contains(string(field.Name()), "id") {
		return api.TransactionID(data).String()
	}
	return fmt.Sprintf("%.60q", data)
}

func (s *Scheduler) traceHistory(recorded *history.History) {
	if s.trace != nil {
		for _, transaction := range recorded.Transactions {
			encoded, _ := json.Marshal(transaction) // A Transaction always encodes.
			s.writeTrace("history T%d %s", transaction.Index, encoded)
		}
	}
}

// newLogger returns a logger that writes to the trace.
func (s *Scheduler) newLogger(nodeID uint64) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{s, nodeID}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type logWriter struct {
	scheduler *Scheduler
	nodeID    uint64
}

func (w logWriter) Write(line []byte) (int, error) {
	w.scheduler.writeTrace("n%d logs %s", w.nodeID, strings.TrimSpace(string(line)))
	return len(line), nil
}
