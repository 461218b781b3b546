package main

import (
	"bufio"
	"context"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const byteOrderMark = "\uFEFF"

// inputLine is a line of standard input, or the reason that there is none.
type inputLine struct {
	text string
	err  error
}

// txnInput is the standard input of "txn".
type txnInput struct {
	file   *os.File
	reader *bufio.Reader
}

func newTxnInput(file *os.File) *txnInput {
	return &txnInput{file, bufio.NewReaderSize(file, maxLineBytes)}
}

// waitForLine returns the next line. Once it has returned an error of ctx, the input
// must not be used again.
func (i *txnInput) waitForLine(ctx context.Context) inputLine {
	lines := make(chan inputLine, 1)
	go func() {
		text, err := readLine(i.reader)
		lines <- inputLine{strings.TrimPrefix(text, byteOrderMark), err}
	}()
	select {
	case line := <-lines:
		return line
	case <-ctx.Done():
		return inputLine{err: context.Cause(ctx)}
	}
}

// hasPendingText consumes the input that has already arrived, and reports whether any
// of it is not blank. It does not wait for the end of the input, which a program that
// drives "txn" may keep open until the command has ended.
func (i *txnInput) hasPendingText() bool {
	for i.reader.Buffered() > 0 || i.isReadable() {
		character, _, err := i.reader.ReadRune()
		if err != nil {
			return false
		}
		if !strings.ContainsRune(blanks+"\r\n"+byteOrderMark, character) {
			return true
		}
	}
	return false
}

func (i *txnInput) isReadable() bool {
	descriptors := []unix.PollFd{{Fd: int32(i.file.Fd()), Events: unix.POLLIN}}
	_, err := unix.Poll(descriptors, 0)
	return err == nil && descriptors[0].Revents&unix.POLLIN != 0
}
