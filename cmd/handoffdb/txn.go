package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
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
  add KEY INTEGER        add to a decimal integer, during the commit
  scan START END         read and lock [START, END); "" is unbounded
  commit
  rollback

A key is one word or a quoted Go string. The end of the input, or a signal, rolls
back. The exit status is 0 only if every statement succeeded and the last was commit
or rollback. --timeout applies to each statement.`,
		Example: `  printf 'get alice for update\nput alice 90\ncommit\n' | handoffdb txn --cluster D
  handoffdb txn --cluster D -e 'add alice -10' -e 'add bob 10'`,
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
	// isEnded is set after a commit or rollback statement.
	isEnded bool
	// err is the first failure of a statement, or the result of a failed commit.
	err error
}

// inputLine is a line of standard input, or the reason that there is none.
type inputLine struct {
	text string
	err  error
}

// runInput answers each line until commit or rollback. It goes on after a failure,
// so that a program that drives it receives one reply per statement.
func (s *txnSession) runInput() error {
	ctx, lines := s.command.Context(), make(chan inputLine)
	go func() {
		for reader := bufio.NewReaderSize(s.command.InOrStdin(), maxLineBytes); ; {
			text, err := readLine(reader)
			lines <- inputLine{strings.TrimPrefix(text, "\uFEFF"), err}
		}
	}()
	for !s.isEnded {
		var line inputLine
		select {
		case line = <-lines:
		case <-ctx.Done():
			line.err = context.Cause(ctx)
		}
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
	return s.err
}

// runArguments executes statements up to the first failure, and then commits.
func (s *txnSession) runArguments(statements []string) error {
	for index, text := range statements[:len(statements)-1] {
		if parsed, _ := parseStatement(text); parsed.verb == "commit" || parsed.verb == "rollback" {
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
		result = newFailedReply(err)
		if s.err == nil || s.isEnded {
			s.err = err
		}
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
	case "scan":
		return newScanReply(s.txn.Scan(ctx, parsed.key, parsed.end))
	case "put":
		err = s.txn.Put(ctx, parsed.key, parsed.value)
	case "delete":
		err = s.txn.Delete(ctx, parsed.key)
	case "add":
		err = s.txn.Add(ctx, parsed.key, parsed.delta)
	case "commit":
		s.isEnded = true
		if err = s.txn.Commit(ctx); err == nil && s.err != nil {
			s.err = fmt.Errorf("the transaction committed, but one of its statements had failed and was left out: %w", s.err)
		}
	case "rollback":
		s.isEnded = true
		s.txn.Rollback()
	}
	if err == nil && !s.isEnded {
		err = s.txn.Flush(ctx)
	}
	return reply{OK: true}, err
}
