package main

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/util/keytext"
)

// argumentFormat says how an argument encodes a key or a value. It is empty if the
// user has not chosen one.
type argumentFormat string

const (
	argumentRaw    argumentFormat = "raw"
	argumentText   argumentFormat = "text"
	argumentBase64 argumentFormat = "base64"
)

func (f *argumentFormat) String() string { return string(*f) }

func (f *argumentFormat) Type() string { return "raw|text|base64" }

func (f *argumentFormat) Set(value string) error {
	if *f = argumentFormat(value); *f != argumentRaw && *f != argumentText && *f != argumentBase64 {
		return errors.New("expected raw, text or base64")
	}
	return nil
}

func (f *argumentFormat) decodeArgument(argument string) ([]byte, error) {
	switch *f {
	case argumentText:
		return keytext.Parse(argument)
	case argumentBase64:
		return base64.StdEncoding.DecodeString(argument)
	}
	return []byte(argument), nil
}

// keyFormat is the value of --key-format.
var keyFormat argumentFormat

// addKeyFormatFlag prepares command for parseKey.
func addKeyFormatFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Var(&keyFormat, "key-format", "how keys are written: raw bytes, text as scan prints it, or base64 (default: raw, unless a key could be text)")
	return command
}

// parseKey returns the key that argument names.
func parseKey(argument string) ([]byte, error) {
	if keyFormat == "" && isAmbiguousKey(argument) {
		return nil, fmt.Errorf("key %.80s is ambiguous: pass --key-format text if it is a quoted string, as scan prints it, "+
			"or --key-format raw if the quotes are part of the key", argument)
	}
	key, err := keyFormat.decodeArgument(argument)
	if err != nil {
		return nil, fmt.Errorf("--key-format %s: %w", keyFormat, err)
	}
	return key, nil
}

// isAmbiguousKey reports whether argument is also the quoted form of another key. Quotes
// around text that is printed without them have no such meaning.
func isAmbiguousKey(argument string) bool {
	key, err := keytext.Parse(argument)
	return err == nil && string(key) != argument && (strings.Contains(argument, `\`) || quoteIfNeeded(key) != string(key))
}
