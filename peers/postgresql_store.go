package main

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// The fill factor leaves room for heap-only updates, which write no index entry.
const postgresSchema = `
CREATE TABLE accounts (key text COLLATE "C" PRIMARY KEY, balance bigint NOT NULL, content bytea NOT NULL) WITH (fillfactor = 80);
CREATE TABLE ledger (key text COLLATE "C" PRIMARY KEY, content bytea NOT NULL)`

const (
	findLedgerStatement   = "SELECT EXISTS (SELECT FROM ledger WHERE key = $1)"
	lockAccountStatement  = "SELECT key, balance, content FROM accounts WHERE key = $1 FOR NO KEY UPDATE"
	setBalanceStatement   = "UPDATE accounts SET balance = $2 WHERE key = $1"
	addBalanceStatement   = "UPDATE accounts SET balance = balance + $2 WHERE key = $1"
	insertLedgerStatement = "INSERT INTO ledger VALUES ($1, $2)"
	scanStatement         = `SELECT key, balance, content FROM accounts WHERE key >= $1 AND key < $2 UNION ALL
		SELECT key, NULL, content FROM ledger WHERE key >= $1 AND key < $2 ORDER BY key`
)

func (s *postgreSQL) InsertRows(ctx context.Context, rows []workload.Row) error {
	_, err := s.pool.CopyFrom(ctx, pgx.Identifier{"accounts"}, []string{"key", "balance", "content"},
		pgx.CopyFromSlice(len(rows), func(index int) ([]any, error) {
			account, err := parseAccount(rows[index])
			return []any{account.Key, account.Balance, account.Content}, err
		}))
	return err
}

func (s *postgreSQL) ExecutePayment(ctx context.Context, request workload.Request) error {
	return retryPayment(ctx, func() error {
		connection, err := s.pool.Acquire(ctx)
		if err != nil {
			return err
		}
		defer connection.Release()
		if err = attemptPostgresPayment(ctx, connection.Conn(), request); err != nil {
			_, rollbackErr := connection.Exec(ctx, "ROLLBACK")
			err = errors.Join(err, rollbackErr)
		}
		return err
	})
}

// attemptPostgresPayment pipelines prepared statements in two round trips. Row
// locks and the ledger's primary key make it serializable at READ COMMITTED.
func attemptPostgresPayment(ctx context.Context, connection *pgx.Conn, request workload.Request) error {
	// Locks in key order cannot deadlock. A blind increment comes last, so that the
	// hot row is locked only for the commit.
	changes := listChanges(request)
	if !request.IsHotPayee && bytes.Compare(request.PayerKey, request.PayeeKey) > 0 {
		slices.Reverse(changes)
	}
	var reads, writes pgx.Batch
	var accounts []record
	var isApplied bool
	reads.Queue("BEGIN")
	for _, change := range changes {
		if !change.isBlind {
			reads.Queue(lockAccountStatement, string(change.key)).QueryRow(func(row pgx.Row) error {
				account, err := scanRecord(row)
				accounts = append(accounts, account)
				return err
			})
		}
	}
	reads.Queue(findLedgerStatement, string(request.Ledger.Key)).QueryRow(func(row pgx.Row) error { return row.Scan(&isApplied) })
	if err := connection.SendBatch(ctx, &reads).Close(); err != nil {
		return err
	}
	if isApplied {
		return errAlreadyApplied
	}

	writes.Queue(insertLedgerStatement, string(request.Ledger.Key), request.Ledger.Value)
	for _, change := range changes {
		if change.isBlind {
			writes.Queue(addBalanceStatement, string(change.key), change.delta)
			continue
		}
		balance, err := computeBalance(accounts, change)
		if err != nil {
			return err
		}
		writes.Queue(setBalanceStatement, string(change.key), balance)
	}
	writes.Queue("COMMIT")
	return connection.SendBatch(ctx, &writes).Close()
}

func scanRecord(row pgx.Row) (result record, err error) {
	err = row.Scan(&result.Key, &result.Balance, &result.Content)
	return result, err
}

func (s *postgreSQL) ScanRows(ctx context.Context, start, end []byte) iter.Seq2[workload.Row, error] {
	return func(yield func(workload.Row, error) bool) {
		// Text cannot contain byte 0, so byte 1 is an equivalent upper bound.
		end := bytes.ReplaceAll(end, []byte{0}, []byte{1})
		rows, _ := s.pool.Query(ctx, scanStatement, string(start), string(end)) // rows.Err returns the error.
		defer rows.Close()
		for rows.Next() {
			if row, err := scanRecord(rows); !yield(row.formatRow(), err) {
				return
			}
		}
		if err := rows.Err(); err != nil {
			yield(workload.Row{}, err)
		}
	}
}
