package engine

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestThrottlingLimitIsLowestOfAncestors(t *testing.T) {
	require.Equal(t, uint64(math.MaxUint64), readThrottlingLimit(fstest.MapFS{}))
	require.Equal(t, uint64(3000), readThrottlingLimit(fstest.MapFS{
		"proc/self/cgroup": {Data: []byte("10:cpu:/other\n0::/slice/service/node\n")},
		"sys/fs/cgroup/slice/service/node/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/slice/service/memory.high":      {Data: []byte("4000\n")},
		"sys/fs/cgroup/slice/memory.high":              {Data: []byte("3000\n")},
		"sys/fs/cgroup/other/memory.high":              {Data: []byte("1000\n")},
	}))
}
