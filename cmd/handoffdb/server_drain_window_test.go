package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestDrainWindowIsLimited(t *testing.T) {
	for window, isValid := range map[string]bool{"-1ms": false, "0s": true, "500ms": true, "501ms": false, "8s": false} {
		flags, command := &serverFlags{}, &cobra.Command{}
		flags.register(command)
		if err := command.ParseFlags([]string{"--cluster-id=test", "--node-id=1", "--data-dir=data", "--drain-window=" + window}); err != nil {
			t.Fatal(err)
		}
		if err := flags.checkValues(); (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), "--drain-window") {
			t.Errorf("checkValues with --drain-window=%s returned %v, expected it to be valid: %t", window, err, isValid)
		}
	}
}
