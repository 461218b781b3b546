package main

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// octalPattern matches the integers whose octal and decimal readings differ.
var octalPattern = regexp.MustCompile(`^[+-]?0[0_]*[1-9][0-9_]+$`)

// checkFlagValues refuses the values in arguments that the flag package would misread.
// It sets no flag, and leaves all other errors to root.
func checkFlagValues(root *cobra.Command, arguments []string) (err error) {
	command, arguments, _ := root.Find(arguments)
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.Usage = func() {}
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	_ = flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		err = cmp.Or(err, checkFlagValue(flag, value))
		return nil
	})
	return err
}

func checkFlagValue(flag *pflag.Flag, value string) error {
	placeholder, _ := pflag.UnquoteUsage(flag)
	switch typeName := flag.Value.Type(); {
	case strings.HasPrefix(strings.TrimPrefix(typeName, "u"), "int") && octalPattern.MatchString(value):
		return fmt.Errorf("--%s is %s, which may be octal or decimal: write it in decimal, without leading zeros", flag.Name, value)
	case typeName == "stringSlice" && strings.Contains(strings.Trim(value, "\r\n"), "\n"):
		// Only the first line would count.
		return fmt.Errorf("--%s has several lines: separate its entries with commas", flag.Name)
	case value == "" && (placeholder == "file" || placeholder == "directory" || placeholder == "addresses"):
		// An unset shell variable would select the default, such as plaintext or a temporary cluster.
		return fmt.Errorf("--%s is empty: give it the %s, or omit it", flag.Name, placeholder)
	}
	return nil
}
