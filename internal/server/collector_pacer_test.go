package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollectorPacerOnlyRaisesTargetAndRestoresIt(t *testing.T) {
	for usualPercent, expectedPercent := range map[int]int{100: preemptionGCPercent, 1000: 1000, -1: -1} {
		percent, isPreempting := usualPercent, true
		pacer := collectorPacer{isPreempting: func() bool { return isPreempting }, setGCPercent: func(next int) (previous int) {
			previous, percent = percent, next
			return previous
		}}
		pacer.updateTarget()
		pacer.updateTarget()
		require.Equal(t, expectedPercent, percent)
		isPreempting = false
		pacer.updateTarget()
		require.Equal(t, usualPercent, percent)
	}
}
