package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestLimitsAreEnforcedAtTheirBoundaries(t *testing.T) {
	c := startCluster(t)
	largestKey, largestValue := strings.Repeat("k", api.MaxKeyBytes), strings.Repeat("v", api.MaxValueBytes)
	expected := rows{largestKey: largestValue, "empty": "", "\x00\xff": "\x00\xff", "maximum": "9223372036854775807"}
	expected["padded"] = "9 " + largestValue[2:]
	c.commitRows(expected)

	var oversized []client.Operation
	for index := range api.MaxRequestBytes / api.MaxValueBytes {
		oversized = append(oversized, client.Put(fmt.Append(nil, "key", index), []byte(largestValue)))
	}
	testCases := map[string][]client.Operation{
		"empty key":            {client.Put(nil, nil)},
		"oversized key":        {client.Put([]byte(largestKey+"k"), nil)},
		"oversized value":      {client.Put([]byte("key"), []byte(largestValue+"v"))},
		"oversized request":    oversized,
		"add to a non-integer": {client.Put([]byte("zoe"), nil), client.Add([]byte(largestKey), 1)},
		"lengthening add":      {client.Add([]byte("padded"), 1)},
		"overflowing add":      {client.Put([]byte("alice"), nil), client.Add([]byte("maximum"), 1)},
	}
	for name, operations := range testCases {
		err := c.store.Apply(c.ctx, operations...)
		if _, isInvalid := errors.AsType[*client.InvalidError](err); !isInvalid {
			t.Errorf("%s: Apply returned %v, expected an InvalidError", name, err)
		}
	}
	c.requireRows(expected)
}

func TestScansAndBatchedReadsContinuePastPageLimit(t *testing.T) {
	c := startCluster(t)
	expected := rows{}
	var keys [][]byte
	for index := range 2*api.MaxPageRows + 1 {
		keys = append(keys, fmt.Appendf(nil, "key%05d", index))
		expected[string(keys[index])] = fmt.Sprint(index)
	}
	c.commitRows(expected)
	c.requireRows(expected)

	txn := c.begin(c.store, nil)
	scanned, err := collectRows(txn.Scan(c.ctx, nil, nil))
	c.requireSuccess(err)
	c.requireEqualRows(scanned, expected)
	values, err := txn.GetMany(c.ctx, keys...)
	c.requireSuccess(err)
	read := rows{}
	for index, value := range values {
		read[string(keys[index])] = string(value.Value)
	}
	c.requireEqualRows(read, expected)
	c.requireSuccess(txn.Commit(c.ctx))
}
