// This driver fills a disk with rows, and then logs 256 MiB of deletes of absent keys.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const valueBytes, keyBytes, deletesPerCommit, commitCount = 100_000, 4000, 16, 4096

func main() {
	database, err := client.Connect(context.Background(), client.Config{Endpoints: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	applyOperations := func(operations ...client.Operation) error {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		return database.Apply(ctx, operations...)
	}
	for index := 0; err == nil; index++ {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // It never fails.
		err = applyOperations(client.Put(fmt.Append(nil, "row", index), value))
		time.Sleep(5 * time.Millisecond)
	}
	if !errors.Is(err, client.ErrDiskFull) {
		log.Fatal(err)
	}
	var deletes []client.Operation
	for index := range deletesPerCommit {
		deletes = append(deletes, client.Delete(fmt.Appendf(nil, "%0*d", keyBytes, index)))
	}
	for range commitCount {
		if err := applyOperations(deletes...); err != nil {
			log.Fatal(err)
		}
	}
}
