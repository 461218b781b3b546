package kafkasink

import (
	"context"
	"crypto/rand"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/handoffdb/handoffdb/client"
)

// slowConnection sends at most bytesPerSecond.
type slowConnection struct {
	net.Conn
	bytesPerSecond int
}

func (c slowConnection) Write(buffer []byte) (int, error) {
	time.Sleep(time.Duration(len(buffer)) * time.Second / time.Duration(c.bytesPerSecond))
	return c.Conn.Write(buffer)
}

func TestSinkCommitsOverLinkThatNeedsLongerThanTimeout(t *testing.T) {
	// Each of the three brokers receives for about 4 s, and a batch takes 0.1 s.
	const recordCount, recordBytes, bytesPerSecond, timeout = 1200, 1000, 100_000, 2 * time.Second
	f := newFixture(t)
	// A request could otherwise hold a batch of each partition.
	f.createTopic("wide", 120, 1, "delete")
	f.config.Topic, f.config.Timeout, f.config.MaxBatchBytes = "wide", timeout, 10*recordBytes
	f.config.Connection = append(f.config.Connection, kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConnection{conn, bytesPerSecond}, err
	}))
	f.config.EncodeChange = func(client.FeedEvent, client.Change) []byte {
		value := make([]byte, recordBytes)
		rand.Read(value)
		return value
	}
	var words []string
	for index := range recordCount {
		words = append(words, strconv.Itoa(index))
	}
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents(append(words, "@1")...)))
	f.openSink("@1")
}
