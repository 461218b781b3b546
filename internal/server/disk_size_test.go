package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGetCheckpointBytes(t *testing.T) {
	const configuredBytes = 128 << 20
	testCases := []struct {
		name                               string
		memtableBytes, diskBytes, expected uint64
	}{
		{"small disk", 32 << 20, 256 << 20, 8 << 20},
		{"smallest disk without a limit", 64 << 20, 4 << 30, configuredBytes},
		{"large memtable", 512 << 20, 32 << 30, 512 << 20},
		{"unknown disk size", 32 << 20, 0, configuredBytes},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			require.Equal(t, testCase.expected, getCheckpointBytes(configuredBytes, testCase.memtableBytes, testCase.diskBytes))
		})
	}
}

func TestGetDiskCheckInterval(t *testing.T) {
	testCases := []struct {
		name                   string
		totalBytes, spareBytes int64
		expected               time.Duration
	}{
		{"small disk", 400 << 20, -1, 9 * time.Millisecond},
		{"large disk without spare bytes", 1 << 40, -1, 100 * time.Millisecond},
		{"large disk with spare bytes", 1 << 40, 1 << 39, maxDiskCheckInterval},
		{"unknown disk size", 0, 0, minDiskCheckInterval},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			require.Equal(t, testCase.expected, getDiskCheckInterval(testCase.totalBytes, testCase.spareBytes))
		})
	}
}
