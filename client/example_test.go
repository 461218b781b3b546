package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// A ledger row that is written in the payment's own transaction makes the payment
// exactly-once, even if the application crashes and submits it again.
func Example_exactlyOncePayment() {
	ctx := context.Background()
	database, err := client.Connect(ctx, client.Config{Endpoints: getEndpoints()})
	if err != nil {
		log.Fatal(err)
	}
	defer database.Close()
	payer, payee, ledger := []byte("alice/balance"), []byte("zoe/balance"), []byte("alice/ledger/order-17")
	if err := database.Put(ctx, payer, []byte("100")); err != nil {
		log.Fatal(err)
	}

	const amount = 30
	pay := func(txn *client.Txn) error {
		values, err := txn.GetManyForUpdate(ctx, ledger, payer)
		if err != nil || values[0].Found {
			return err // If the ledger row exists, the payment was made before.
		}
		balance, err := strconv.Atoi(string(values[1].Value))
		if err != nil {
			return err
		}
		if balance < amount {
			return errors.New("insufficient funds")
		}
		return txn.Apply(ctx,
			client.Put(payer, []byte(strconv.Itoa(balance-amount))),
			client.Add(payee, amount),
			client.Put(ledger, []byte("30 to zoe")))
	}
	for range 2 {
		if err := database.Run(ctx, pay); err != nil {
			log.Fatal(err)
		}
	}

	for _, key := range [][]byte{payer, payee} {
		value, _, err := database.Get(ctx, key)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", key, value)
	}
	// Output:
	// alice/balance = 70
	// zoe/balance = 30
}

func ExampleClient_Apply() {
	ctx, database := context.Background(), connect()
	defer database.Close()
	if err := database.Put(ctx, []byte("bob/balance"), []byte("50")); err != nil {
		log.Fatal(err)
	}
	for _, order := range []string{"order-1", "order-2"} {
		err := database.Apply(ctx,
			client.Insert([]byte("bob/ledger/"+order), []byte("40 to yara")),
			client.AddWithFloor([]byte("bob/balance"), -40, 0),
			client.Add([]byte("yara/balance"), 40))
		fmt.Println(order, err)
	}
	// Output:
	// order-1 <nil>
	// order-2 condition on key "bob/balance" failed
}

func ExampleClient_GetStatus() {
	ctx, database := context.Background(), connect()
	defer database.Close()
	txn := database.Begin()
	defer txn.Rollback()
	if err := txn.Add(ctx, []byte("carol/balance"), 10); err != nil {
		log.Fatal(err)
	}
	id := txn.ID() // Store it now, to query the outcome after a crash.

	commitCtx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := txn.Commit(commitCtx); err != nil {
		log.Print(err) // After an *OutcomeUnknownError, only the status tells.
	}
	fmt.Println(database.GetStatus(ctx, id))
	// Output: committed <nil>
}

func ExampleClient_OpenSnapshot() {
	ctx, database := context.Background(), connect()
	defer database.Close()
	if err := database.Apply(ctx, client.Put([]byte("rate/eur"), []byte("108")), client.Put([]byte("rate/gbp"), []byte("127"))); err != nil {
		log.Fatal(err)
	}
	start, end := []byte("rate/"), []byte("rate0") // '0' follows '/'.
	snapshot, err := database.OpenSnapshot(ctx, start, end)
	if err != nil {
		log.Fatal(err)
	}
	defer snapshot.Close()
	if err := database.Delete(ctx, []byte("rate/gbp")); err != nil {
		log.Fatal(err)
	}
	for row, err := range snapshot.Scan(ctx, start, end) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", row.Key, row.Value)
	}
	// Output:
	// rate/eur = 108
	// rate/gbp = 127
}
