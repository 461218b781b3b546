package transport

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialOfSilentPeerHoldsFewDescriptors(t *testing.T) {
	listener := newListener(t)
	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	dropInput(t, raw)
	result := make(chan error, 1)
	go func() {
		_, err := peerDialer{}.connectToPeer(t.Context(), "tcp", listener.Addr().String())
		result <- err
	}()
	// State 02 is SYN_SENT.
	pattern, maxCount := fmt.Sprintf(" 0100007F:%04X 02 ", listener.Addr().(*net.TCPAddr).Port), 0
	listSockets := func() map[string]bool {
		table, err := os.ReadFile("/proc/net/tcp")
		require.NoError(t, err)
		localAddresses := map[string]bool{}
		for line := range strings.Lines(string(table)) {
			if strings.Contains(line, pattern) {
				localAddresses[strings.Fields(line)[1]] = true
			}
		}
		return localAddresses
	}
	// A listing is not atomic, but the sockets that are in two of them were open at once.
	for ; len(result) == 0; time.Sleep(10 * time.Millisecond) {
		earlier, count := listSockets(), 0
		for address := range listSockets() {
			if earlier[address] {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	require.Error(t, <-result)
	require.LessOrEqual(t, maxCount, 2)
}
