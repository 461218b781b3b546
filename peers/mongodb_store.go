package main

import (
	"context"
	"errors"
	"iter"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const mongoWriteConflictCode = 112

func (s *mongoDB) InsertRows(ctx context.Context, rows []workload.Row) (err error) {
	accounts := make([]record, len(rows))
	for index, row := range rows {
		if accounts[index], err = parseAccount(row); err != nil {
			return err
		}
	}
	_, err = s.collection.InsertMany(ctx, accounts)
	return err
}

func (s *mongoDB) ExecutePayment(ctx context.Context, request workload.Request) error {
	return retryPayment(ctx, func() error {
		commit, err := s.openPayment(ctx, request)
		if err != nil {
			return err
		}
		return commit(ctx)
	})
}

// openPayment writes every document that it reads, so snapshot isolation is
// serializable.
func (s *mongoDB) openPayment(ctx context.Context, request workload.Request) (commitFunc, error) {
	session, err := s.collection.Database().Client().StartSession()
	if err != nil {
		return nil, err
	}
	if err = session.StartTransaction(options.Transaction().SetReadConcern(readconcern.Snapshot())); err == nil {
		err = s.executeStatements(mongo.NewSessionContext(ctx, session), request)
	}
	// A ledger row that a transaction has read is known to be on a majority only
	// once that transaction has committed.
	if err != nil && !errors.Is(err, errAlreadyApplied) {
		session.EndSession(ctx)
		return nil, err
	}
	return func(ctx context.Context) error {
		defer session.EndSession(ctx)
		return session.CommitTransaction(ctx)
	}, nil
}

// executeStatements takes two round trips: one find, and one update command with
// all three writes.
func (s *mongoDB) executeStatements(ctx context.Context, request workload.Request) error {
	keys := []string{string(request.Ledger.Key), string(request.PayerKey)}
	if !request.IsHotPayee {
		keys = append(keys, string(request.PayeeKey))
	}
	cursor, err := s.collection.Find(ctx, bson.M{"_id": bson.M{"$in": keys}})
	if err != nil {
		return err
	}
	var records []record
	if err := cursor.All(ctx, &records); err != nil {
		return err
	}
	if len(records) == len(keys) {
		return errAlreadyApplied
	}
	// The payee is written first, since a write conflict is most likely there.
	var writes []mongo.WriteModel
	for _, change := range slices.Backward(listChanges(request)) {
		update := bson.M{"$inc": bson.M{"balance": change.delta}}
		if !change.isBlind {
			balance, err := computeBalance(records, change)
			if err != nil {
				return err
			}
			update = bson.M{"$set": bson.M{"balance": balance}}
		}
		writes = append(writes, mongo.NewUpdateOneModel().SetFilter(bson.M{"_id": string(change.key)}).SetUpdate(update))
	}
	writes = append(writes, mongo.NewReplaceOneModel().SetFilter(bson.M{"_id": string(request.Ledger.Key)}).
		SetReplacement(bson.M{"content": request.Ledger.Value}).SetUpsert(true))
	// A router sends unordered writes to their shards in parallel.
	_, err = s.collection.BulkWrite(ctx, writes, options.BulkWrite().SetOrdered(false))
	if serverErr, ok := errors.AsType[mongo.ServerError](err); ok && serverErr.HasErrorCode(mongoWriteConflictCode) {
		return errConflict
	}
	return err
}

func (s *mongoDB) ScanRows(ctx context.Context, start, end []byte) iter.Seq2[workload.Row, error] {
	return func(yield func(workload.Row, error) bool) {
		cursor, err := s.collection.Find(ctx, bson.M{"_id": bson.M{"$gte": string(start), "$lt": string(end)}},
			options.Find().SetSort(bson.M{"_id": 1}))
		if err != nil {
			yield(workload.Row{}, err)
			return
		}
		defer cursor.Close(ctx)
		for cursor.Next(ctx) {
			var row record
			if err := cursor.Decode(&row); !yield(row.formatRow(), err) {
				return
			}
		}
		if err := cursor.Err(); err != nil {
			yield(workload.Row{}, err)
		}
	}
}
