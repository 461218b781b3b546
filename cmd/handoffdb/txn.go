package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	var (
		statements         []string
		isRebuildDisabled  bool
		transactionTimeout time.Duration
	)
	command := &cobra.Command{
		Use:   "txn",
		Short: "Run one transaction, a statement per line of standard input",
		Long: `Run one transaction. Each line of standard input is a statement, which is sent at
once and answered with one line of JSON:

  get KEY [for update]   read under a shared or an exclusive lock
  put KEY VALUE          VALUE is the rest of the line
  delete KEY
  add KEY INTEGER [floor INTEGER] [ceiling INTEGER]
                         add to a decimal integer, during the commit, which fails
                         if the sum is below the floor or above the ceiling
  scan START END         read and lock [START, END); "" is unbounded
  scan START END reverse the same, in descending order
  delete-range START END remove all rows of [START, END)
  commit
  rollback

A key is one word or a quoted Go string. A failed statement, the end of the input
or a signal rolls back. The exit status is 0 only if every statement succeeded and the
last was commit or rollback. --timeout applies to each statement.`,
		Example: `  printf 'get alice for update\nput alice 90\ncommit\n' | handoffdb txn --cluster D
  handoffdb txn --cluster D -e 'add alice -10 floor 0' -e 'add bob 10'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runConnected(command, client.Connect, func(_ context.Context, database *client.Client) error {
				options := []client.TxnOption{client.WithTimeout(transactionTimeout)}
				if isRebuildDisabled {
					options = append(options, client.WithoutRebuild())
				}
				session := &txnSession{command: command, txn: database.Begin(options...)}
				defer session.txn.Rollback()
				if len(statements) > 0 {
					return session.runArguments(statements)
				}
				return session.runInput()
			})
		},
	}
	flags := command.Flags()
	flags.StringArrayVarP(&statements, "execute", "e", nil, "run `statement` instead of reading standard input; repeatable, and commits if all succeed")
	flags.BoolVar(&isRebuildDisabled, "no-rebuild", false, "abort in a failover instead of rebuilding the transaction on the new leader")
	flags.DurationVar(&transactionTimeout, "txn-timeout", client.DefaultTransactionTimeout, "lifetime of the transaction")
	command.AddCommand(newTxnStatusCommand(), newTxnListCommand())
	addRequestCommand(command)
}

// txnSession executes the statements of one transaction.
type txnSession struct {
	command *cobra.Command
	txn     *client.Txn
	// input is nil with --execute.
	input *txnInput
	// isEnded is set after a commit or rollback statement.
	isEnded bool
	// err is the first failure of a statement. It has ended the transaction.
	err error
}

// runInput answers each line until commit or rollback. It goes on after a failure,
// so that a program that drives it receives one reply per statement.
func (s *txnSession) runInput() error {
	s.input = newTxnInput(os.Stdin)
	for !s.isEnded {
		line := s.input.waitForLine(s.command.Context())
		if errors.Is(line.err, io.EOF) {
			line.err = errors.New("input ended before commit")
		}
		if line.err != nil && !errors.Is(line.err, errLineTooLong) {
			return errors.Join(s.err, fmt.Errorf("rolled back: %w", line.err))
		}
		if err := s.answerLine(line); err != nil {
			return err
		}
	}
	if s.err == nil && s.input.hasPendingText() {
		return errors.New("the transaction ended as its last reply says, but the input after that was not executed")
	}
	return s.err
}

// runArguments executes statements up to the first failure, and then commits.
func (s *txnSession) runArguments(statements []string) error {
	for index, text := range statements {
		if strings.Trim(text, blanks) == "" || strings.ContainsAny(text, "\r\n") {
			return fmt.Errorf("--execute %.40q is blank or contains CR or LF, expected one statement on one line", text)
		}
		if parsed, _ := parseStatement(text); parsed.isEnd() && index < len(statements)-1 {
			return fmt.Errorf("statement %.40q follows %s, which must be the last", statements[index+1], parsed.verb)
		}
	}
	for _, text := range append(statements, "commit") {
		if err := s.answerLine(inputLine{text: text}); err != nil {
			return err
		}
		if s.isEnded || s.err != nil {
			break
		}
	}
	return s.err
}

// answerLine executes a line and prints the reply. It fails only if printing does.
func (s *txnSession) answerLine(line inputLine) error {
	if line.err == nil && strings.Trim(line.text, blanks) == "" {
		return nil
	}
	var result reply
	err := line.err
	if err == nil {
		result, err = s.executeLine(line.text)
	}
	if err != nil {
		s.txn.Rollback()
		s.err = cmp.Or(s.err, err)
		result = newFailedReply(s.err)
	}
	if id := s.txn.ID(); id != (client.TransactionID{}) {
		result.TransactionID = id.String()
	}
	return printJSON(s.command, result)
}

func (s *txnSession) executeLine(text string) (result reply, err error) {
	parsed, err := parseStatement(text)
	if err != nil {
		return reply{}, err
	}
	s.isEnded = parsed.isEnd()
	if s.err != nil && parsed.verb != "rollback" {
		return reply{}, s.err
	}
	if s.isEnded && s.input != nil && s.input.hasPendingText() {
		return reply{}, fmt.Errorf("rolled back: input follows %s, which must be the last statement; run txn once per transaction", parsed.verb)
	}
	ctx, cancel := limitToRequestTimeout(s.command.Context())
	defer cancel()
	switch parsed.verb {
	case "get":
		get := s.txn.Get
		if parsed.forUpdate {
			get = s.txn.GetForUpdate
		}
		value, found, err := get(ctx, parsed.key)
		return newReadReply(value, found), err
	case "delete-range":
		err = s.txn.DeleteRange(ctx, parsed.key, parsed.end)
	case "scan":
		if parsed.isReversed {
			return newScanReply(s.txn.ScanReverse(ctx, parsed.key, parsed.end))
		}
		return newScanReply(s.txn.Scan(ctx, parsed.key, parsed.end))
	case "put":
		err = s.txn.Put(ctx, parsed.key, parsed.value)
	case "delete":
		err = s.txn.Delete(ctx, parsed.key)
	case "add":
		err = s.txn.Apply(ctx, parsed.newAddOperation())
	case "commit":
		err = s.txn.Commit(ctx)
		return newCommitReply(s.txn), err
	case "rollback":
		s.txn.Rollback()
	}
	if err == nil && !s.isEnded {
		err = s.txn.Flush(ctx)
	}
	return reply{OK: true}, err
}
