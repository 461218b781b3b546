package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoMemtablesFitInHalfOfTheReserve(t *testing.T) {
	for _, diskBytes := range []int64{100 << 20, 200 << 20, 1 << 30, 8 << 30, 16 << 30} {
		require.LessOrEqual(t, 2*uint64(GetMemtableBytes(64<<30, diskBytes)), GetReserveBytes(uint64(diskBytes))/2, "disk of %d bytes", diskBytes)
	}
}
