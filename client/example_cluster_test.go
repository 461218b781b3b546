package client_test

import (
	"context"
	"log"
	"os"
	"sync"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// exampleCluster is set by the first example that runs.
var exampleCluster *localcluster.Cluster

func TestMain(m *testing.M) {
	testbinary.Main(m)
	if exampleCluster != nil {
		if err := exampleCluster.Stop(); err != nil {
			log.Fatal(err)
		}
		os.RemoveAll(exampleCluster.Directory)
	}
}

// exampleReporter stands in for the *testing.T that an example lacks.
type exampleReporter struct{ testing.TB }

func (exampleReporter) Helper() {}

func (exampleReporter) Fatalf(format string, arguments ...any) { log.Fatalf(format, arguments...) }

// getEndpoints starts the examples' cluster, which has two partitions.
var getEndpoints = sync.OnceValue(func() []string {
	binary := testbinary.GetPath(exampleReporter{})
	directory, err := os.MkdirTemp("", "handoffdb-examples-")
	if err == nil {
		exampleCluster, err = localcluster.Start(context.Background(), localcluster.Options{Directory: directory, Binary: binary, SplitKeys: []string{"m"}})
	}
	if err != nil {
		os.RemoveAll(directory)
		log.Fatal(err)
	}
	return exampleCluster.GetEndpoints()
})

func connect() *client.Client {
	database, err := client.Connect(context.Background(), client.Config{Endpoints: getEndpoints()})
	if err != nil {
		log.Fatal(err)
	}
	return database
}
