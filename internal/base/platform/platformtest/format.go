package platformtest

import (
	"fmt"
	"strings"

	"github.com/handoffdb/handoffdb/api"
)

// formatRequest describes a request in one line, such as
// "p1/2 statement #3 epoch=7 put(a=1) get(b)": partition 1, range generation 2,
// sequence number 3. Generation 1 and epoch 0 are omitted.
func formatRequest(request *api.Request) string {
	var line requestLine
	if request.RangeGeneration > 1 {
		line.addf("p%d/%d", request.PartitionId, request.RangeGeneration)
	} else {
		line.addf("p%d", request.PartitionId)
	}
	message := request.ProtoReflect()
	line.addf("%s", message.WhichOneof(message.Descriptor().Oneofs().ByName("body")).Name())
	switch body := request.Body.(type) {
	case *api.Request_Statement:
		line.addHeader(body.Statement.Header)
		line.addMutations(body.Statement.Mutations)
		for _, read := range body.Statement.Keys {
			line.addIf(read.ForUpdate, "lock(%s)", read.Key)
			line.addIf(!read.ForUpdate, "get(%s)", read.Key)
		}
		line.addRange(body.Statement.Range)
	case *api.Request_Commit:
		line.addHeader(body.Commit.Header)
		line.addIf(body.Commit.ReadOnly, "read_only")
		line.addf("%v", body.Commit.Participants)
		for _, condition := range body.Commit.Conditions {
			line.addf("%s(%s)", formatEnum(condition.Kind), condition.Key)
		}
		line.addMutations(body.Commit.Mutations)
	case *api.Request_Finish:
		outcome := body.Finish.Outcome
		line.addf("%s", formatEnum(outcome.State))
		line.addIf(outcome.IsCommitted(), "@%d %v", outcome.Timestamp, outcome.Participants)
	case *api.Request_Release:
		line.addIf(len(body.Release.TransactionIds) > 0, "x%d", len(body.Release.TransactionIds))
		line.addIf(len(body.Release.FencedIds) > 0, "fenced x%d", len(body.Release.FencedIds))
	case *api.Request_Status:
		line.addIf(body.Status.Settle, "settle")
	case *api.Request_Read:
		line.addIf(body.Read.SnapshotId != 0, "@%d", body.Read.Timestamp)
		for _, key := range body.Read.Keys {
			line.addf("get(%s)", key)
		}
		line.addRange(body.Read.Range)
	}
	return strings.Join(line, " ")
}

type requestLine []string

func (l *requestLine) addf(format string, arguments ...any) {
	*l = append(*l, fmt.Sprintf(format, arguments...))
}

func (l *requestLine) addIf(condition bool, format string, arguments ...any) {
	if condition {
		l.addf(format, arguments...)
	}
}

func (l *requestLine) addHeader(header *api.TransactionHeader) {
	l.addf("#%d", header.Sequence)
	l.addIf(header.Epoch != 0, "epoch=%d", header.Epoch)
	l.addIf(header.Rebuild, "rebuild")
}

func (l *requestLine) addMutations(mutations []*api.Mutation) {
	for _, mutation := range mutations {
		l.addIf(mutation.Kind == api.MutationKind_MUTATION_KIND_PUT, "put(%s=%.8s)", mutation.Key, mutation.Value)
		l.addIf(mutation.Kind == api.MutationKind_MUTATION_KIND_DELETE, "delete(%s)", mutation.Key)
		l.addIf(mutation.Kind == api.MutationKind_MUTATION_KIND_ADD, "add(%s%+d)", mutation.Key, mutation.Delta)
	}
}

func (l *requestLine) addRange(bounds *api.RangeRead) {
	l.addIf(bounds != nil, "scan(%s,%s)", bounds.GetStart(), bounds.GetEnd())
}

// formatEnum returns the last word of an enum value's name, in lower case.
func formatEnum(value fmt.Stringer) string {
	name := value.String()
	return strings.ToLower(name[strings.LastIndexByte(name, '_')+1:])
}
