package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestOnlyWidePrepareRecordFillsWriteBuffer(t *testing.T) {
	for participantCount, expected := range map[int]bool{2: false, api.MaxParticipants: true} {
		target, id := engine.NewMemory(), api.NewTransactionID(1, 1, 1)
		Initialize(target, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, Voters: []uint64{1}}}})
		p := NewStore(target, api.MaxParticipants).Load(1, 0)
		record := &logpb.TransactionRecord{Id: id[:], Participants: make([]uint64, participantCount)}
		p.Apply(Entry{Index: p.State.AppliedIndex + 1, Term: 1, Command: &logpb.Command{Body: &logpb.Command_Prepare{Prepare: record}}}, 0)
		require.Equal(t, expected, p.Prepared.Get(id).isStored)
	}
}
