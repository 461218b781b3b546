// This driver fills the disks with scattered rows, and then logs 256 MiB of deletes of absent keys.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	writerCount, fillRoundCount             = 16, 4
	valueBytes, putsPerCommit               = 1000, 100
	keyBytes, deletesPerCommit, commitCount = 4000, 16, 4096
)

func makeRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func runWriters(write func()) {
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(write)
	}
	writers.Wait()
}

func main() {
	database, err := client.Connect(context.Background(), client.Config{Endpoints: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	applyOperations := func(count int, makeOperation func() client.Operation) error {
		operations := make([]client.Operation, count)
		for index := range operations {
			operations[index] = makeOperation()
		}
		ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
		defer cancel()
		return database.Apply(ctx, operations...)
	}
	var rowCount atomic.Int64
	makePut := func() client.Operation {
		index := rowCount.Add(1)
		return client.Put(fmt.Appendf(nil, "%03d/%d", index%997, index), makeRandomBytes(valueBytes))
	}
	// A checkpoint frees some space after each round.
	for range fillRoundCount {
		runWriters(func() {
			var err error
			for err == nil {
				err = applyOperations(putsPerCommit, makePut)
			}
			if !errors.Is(err, client.ErrDiskFull) {
				log.Fatal(err)
			}
		})
		time.Sleep(700 * time.Millisecond)
	}
	makeDelete := func() client.Operation { return client.Delete(makeRandomBytes(keyBytes)) }
	runWriters(func() {
		for range commitCount / writerCount {
			if err := applyOperations(deletesPerCommit, makeDelete); err != nil {
				log.Fatal(err)
			}
		}
	})
}
