package writeset

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

func TestPackedWritesMatchMap(t *testing.T) {
	keys := rapid.Map(rapid.ByteRange('a', 'p'), func(letter byte) []byte { return []byte{letter} })
	writes := rapid.Custom(func(t *rapid.T) *api.Mutation {
		if rapid.Bool().Draw(t, "isDelete") {
			return &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: keys.Draw(t, "key")}
		}
		value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "valueByte")}, rapid.IntRange(0, maxPackedBytes/4).Draw(t, "valueBytes"))
		return &api.Mutation{Key: keys.Draw(t, "key"), Value: value}
	})
	rapid.Check(t, func(t *rapid.T) {
		var set Set
		expected := map[string]*api.Mutation{}
		// A response may still hold a value that a later statement has replaced.
		returned := map[*api.Mutation]*api.Mutation{}
		for _, statement := range rapid.SliceOf(rapid.SliceOfN(writes, 1, 3)).Draw(t, "statements") {
			set.PutPacked(statement)
			for _, write := range statement {
				expected[string(write.Key)] = write
			}
			key := keys.Draw(t, "readKey")
			returned[set.Get(key)] = expected[string(key)]
			if actual := set.Implies(lock.Lock{Key: key, Mode: lock.Exclusive}); actual != (expected[string(key)] != nil) {
				t.Fatalf("implies(%q) = %t with the write %v", key, actual, expected[string(key)])
			}
			if actual := set.Get(key); !proto.Equal(actual, expected[string(key)]) {
				t.Fatalf("get(%q) = %v, expected %v", key, actual, expected[string(key)])
			}
		}
		expectedBytes := 0
		for _, write := range set.List() {
			returned[write] = expected[string(write.Key)]
			expectedBytes += GetWriteBytes(write)
		}
		for actual, expected := range returned {
			if !proto.Equal(actual, expected) {
				t.Fatalf("the write is %v, expected %v", actual, expected)
			}
		}
		if len(set.List()) != len(expected) || set.byteCount != expectedBytes {
			t.Fatalf("the set has %d writes of %d bytes, expected %d of %d", len(set.List()), set.byteCount, len(expected), expectedBytes)
		}
	})
}
