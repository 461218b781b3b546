package storage

import (
	"container/list"
	"iter"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// The participant list of a wide transaction, which a node has once per replica, counts toward the Store's
// buffer. Otherwise one flush would encode tens of megabytes.
const minBufferedParticipantCount, participantBytes = 64, 3

// PreparedSet holds a partition's prepare records, all of which are in memory.
type PreparedSet struct {
	keySpace
	preparedByID map[api.TransactionID]*Prepared
	// order holds the values of preparedByID by ascending timestamp.
	order list.List
}

// Prepared is a transaction that has a prepare record and no outcome.
type Prepared struct {
	Record *logpb.TransactionRecord
	// Time is when this process applied or loaded the record.
	Time     time.Duration
	isStored bool
	element  *list.Element
}

func (s *PreparedSet) addPrepared(prepared *Prepared) {
	s.preparedByID[api.TransactionID(prepared.Record.Id)] = prepared
	prepared.element = s.order.PushBack(prepared)
	if participantCount := len(prepared.Record.Participants); participantCount >= minBufferedParticipantCount && !prepared.isStored {
		s.store.bufferedBytes += participantCount * participantBytes
	}
}

func (s *PreparedSet) removePrepared(prepared *Prepared) {
	if prepared.isStored {
		s.store.delete(s.makeKey(kindPrepared, prepared.Record.Id))
	}
	delete(s.preparedByID, api.TransactionID(prepared.Record.Id))
	s.order.Remove(prepared.element)
}

// Get returns the prepare record of id, or nil.
func (s *PreparedSet) Get(id api.TransactionID) *Prepared { return s.preparedByID[id] }

// Len returns the number of prepared transactions.
func (s *PreparedSet) Len() int { return len(s.preparedByID) }

// All yields the prepared transactions, lowest timestamp first.
func (s *PreparedSet) All() iter.Seq[*Prepared] {
	return func(yield func(*Prepared) bool) {
		for element := s.order.Front(); element != nil; element = element.Next() {
			if !yield(element.Value.(*Prepared)) {
				return
			}
		}
	}
}

// saveRecords is part of a flush. The records that are not stored yet are the newest.
func (s *PreparedSet) saveRecords() {
	for element := s.order.Back(); element != nil && !element.Value.(*Prepared).isStored; element = element.Prev() {
		prepared := element.Value.(*Prepared)
		prepared.isStored = true
		s.store.set(s.makeKey(kindPrepared, prepared.Record.Id), api.MustMarshal(prepared.Record))
	}
}
