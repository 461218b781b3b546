package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// payerOpeningBalance exceeds the payments of a test.
const payerOpeningBalance = 1_000_000

// listPayerAccounts returns keys that are spread over all partitions.
func listPayerAccounts() (accounts []string) {
	for letter := 'a'; letter <= 'z'; letter++ {
		accounts = append(accounts, fmt.Sprintf("%c-account", letter))
	}
	return accounts
}

// payerProcess is a running testdata/payer.go.
type payerProcess struct {
	name  string
	input io.Closer
	// result receives the result of the process.
	result <-chan error

	mutex      sync.Mutex
	ledgerKeys []string
}

func (c *releasedCluster) getPayerPath(build *testbinary.Build) string {
	source, err := filepath.Abs("testdata/payer.go")
	c.requireSuccess(err)
	return build.GetProgramPath(c.t, source)
}

func (c *releasedCluster) startPayer(build *testbinary.Build, name string) *payerProcess {
	c.t.Helper()
	command := exec.CommandContext(c.ctx, c.getPayerPath(build), append([]string{name, strings.Join(c.GetEndpoints(), ",")}, listPayerAccounts()...)...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, err := command.StdinPipe()
	c.requireSuccess(err)
	output, err := command.StdoutPipe()
	c.requireSuccess(err)
	c.requireSuccess(command.Start())
	payer := &payerProcess{name: name, input: input}
	payer.result = startTask(func() error {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			payer.mutex.Lock()
			payer.ledgerKeys = append(payer.ledgerKeys, lines.Text())
			payer.mutex.Unlock()
		}
		if err := command.Wait(); err != nil {
			return fmt.Errorf("payer %s: %w: %s", name, err, &errorOutput)
		}
		return nil
	})
	return payer
}

func (p *payerProcess) getPaymentCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.ledgerKeys)
}

// waitForPayers returns once each payer has made enough payments to reach every partition.
func (c *releasedCluster) waitForPayers(payers []*payerProcess) {
	c.t.Helper()
	const paymentCount = 20
	for _, payer := range payers {
		expected := payer.getPaymentCount() + paymentCount
		c.waitUntil("payer "+payer.name+" makes progress", func() bool {
			if len(payer.result) > 0 {
				c.t.Fatalf("payer %s has ended: %v", payer.name, <-payer.result)
			}
			return payer.getPaymentCount() >= expected
		})
	}
}

// stopPayers returns the rows that the acknowledged payments must have left.
func (c *releasedCluster) stopPayers(payers []*payerProcess) (expected rows) {
	c.t.Helper()
	for _, payer := range payers {
		c.requireSuccess(payer.input.Close())
		c.requireSuccess(<-payer.result)
	}
	expected, actual, deltas := rows{}, c.scanAll(), map[string]int{}
	for _, payer := range payers {
		c.t.Logf("payer %s made %d payments", payer.name, len(payer.ledgerKeys))
		for _, key := range payer.ledgerKeys {
			account, _, _ := strings.Cut(key, "/")
			expected[key] = actual[key]
			deltas[account]--
			deltas[actual[key]]++
		}
	}
	for _, account := range listPayerAccounts() {
		expected[account] = strconv.Itoa(payerOpeningBalance + deltas[account])
	}
	return expected
}
