package main

import (
	"strings"
	"testing"
)

func TestFormatCells(t *testing.T) {
	sweep := []saturationResult{
		{Concurrency: 32, PaymentsPerCoreSecond: 900, PaymentsPerSecond: 1800, ServerCores: 2},
		{Concurrency: 64, PaymentsPerCoreSecond: 700, PaymentsPerSecond: 2100, ServerCores: 3},
	}
	events := &eventResults{ControlGap: 1, SwitchPauses: []float64{9, 2, 4, 3}, OpenCount: 400, AbortedCount: 7}
	testCases := []struct {
		result   systemResult
		expected string
	}{
		{
			systemResult{Name: "elections", IsVerified: true, Sweep: sweep, Events: events},
			"elections|32|900|1800|0.0|2.0|1.0|3.5 (max 9.0)|7 of 400|not measured|0|yes",
		},
		{
			systemResult{Name: "no elections", IsVerified: true, Sweep: sweep},
			"no elections|32|900|1800|0.0|2.0|not applicable|not applicable|not applicable|not applicable|0|yes",
		},
		{systemResult{Name: "unverified", Sweep: sweep, Events: events}, "unverified|-|-|-|-|-|-|-|-|-|-|NO"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.result.Name, func(t *testing.T) {
			if actual := strings.Join(testCase.result.formatCells(), "|"); actual != testCase.expected {
				t.Errorf("cells are %q, expected %q", actual, testCase.expected)
			}
		})
	}
}
