// Command payer makes payments until its standard input ends. The upgrade test builds it
// with the client of each version, so it may use only the released API.
//
// Its arguments are a unique name, the endpoints, and the accounts. It prints the key of
// each acknowledged payment's ledger row, and exits with status 1 at the first failure.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	workerCount     = 4
	paymentInterval = 40 * time.Millisecond
	// paymentTimeout ends a payment that is stuck. It is not a speed target.
	paymentTimeout = 30 * time.Second
)

func main() {
	name, endpoints, accounts := os.Args[1], strings.Split(os.Args[2], ","), os.Args[3:]
	database, err := client.Connect(context.Background(), client.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer database.Close()
	ctx, stop := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				indexes := rand.Perm(len(accounts))
				payer, payee := accounts[indexes[0]], accounts[indexes[1]]
				ledger := fmt.Sprintf("%s/%s.%d.%d", payer, name, workerIndex, sequence)
				if err := makePayment(database, []byte(ledger), []byte(payer), []byte(payee), sequence%2 == 0); err != nil {
					log.Fatalf("payment %s failed: %v", ledger, err)
				}
				fmt.Println(ledger)
				time.Sleep(paymentInterval)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
	stop()
	workers.Wait()
}

// makePayment moves 1 from payer to payee, and stores the payee in the ledger row.
func makePayment(database *client.Client, ledger, payer, payee []byte, isOneShot bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), paymentTimeout)
	defer cancel()
	if isOneShot {
		return database.Apply(ctx, client.Insert(ledger, payee), client.AddWithFloor(payer, -1, 0), client.Add(payee, 1))
	}
	return database.Run(ctx, func(txn *client.Txn) error {
		keys := [][]byte{payer, payee}
		values, err := txn.GetManyForUpdate(ctx, keys...)
		if err != nil {
			return err
		}
		for index, delta := range []int{-1, 1} {
			balance, err := strconv.Atoi(string(values[index].Value))
			if err != nil {
				return fmt.Errorf("balance of %s: %w", keys[index], err)
			}
			if err := txn.Put(ctx, keys[index], []byte(strconv.Itoa(balance+delta))); err != nil {
				return err
			}
		}
		return txn.Commit(ctx, client.Insert(ledger, payee))
	})
}
