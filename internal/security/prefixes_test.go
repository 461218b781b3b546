package security

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestKeySetAgreesWithPrefixes(t *testing.T) {
	// Prefixes and bounds have no byte 2 or 0xfd, so every gap between them holds one of keys.
	keys, bounds := [][]byte{nil}, [][]byte{nil}
	for index := 0; len(keys[index]) < 3; index++ {
		for _, value := range []byte{0, 1, 2, 0xfd, 0xfe, 0xff} {
			key := append(bytes.Clone(keys[index]), value)
			if keys = append(keys, key); len(key) < 3 && !slices.Contains(key, 2) && !slices.Contains(key, 0xfd) {
				bounds = append(bounds, key)
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	drawBound := func() []byte { return bounds[random.IntN(len(bounds))] }
	for range 5000 {
		prefixes := [][]byte{drawBound(), drawBound(), drawBound(), drawBound()}[:random.IntN(5)]
		set, start, end, isCovered := newKeySet(prefixes), drawBound(), drawBound(), true
		for _, key := range keys {
			expected := slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
			if (set.findRange(key) != nil) != expected {
				t.Fatalf("prefixes %x contain key %x: expected %t", prefixes, key, expected)
			}
			isCovered = isCovered && (expected || bytes.Compare(key, start) < 0 || !api.IsBeforeEnd(key, end))
		}
		if api.IsBeforeEnd(start, end) {
			require.Equal(t, isCovered, set.containsRange(start, end), "prefixes %x contain [%x, %x)", prefixes, start, end)
		}
	}
}

func TestCertificateKeepsEveryByteOfPrefix(t *testing.T) {
	prefix := []byte("//")
	for value := range 256 {
		prefix = append(prefix, byte(value))
	}
	caller := issueCaller(t, RoleApplication, &Prefixes{Read: [][]byte{{}}, Write: [][]byte{prefix}})
	require.True(t, caller.readableKeys.containsRange(nil, nil))
	require.Equal(t, newKeySet([][]byte{prefix}), caller.writableKeys)
}

func TestMalformedRestrictionGrantsNothing(t *testing.T) {
	for _, testCase := range []struct{ unit, name, uri string }{
		{"application", "wallet", "handoffdb:read:a"},
		{"restricted-application", "wallet", "spiffe://example.test/wallet"},
		{"restricted-application", "", "handoffdb:read:a"},
		{"restricted-application", "wallet", "handoffdb:read"},
		{"restricted-application", "wallet", "handoffdb:delete:a"},
		{"restricted-application", "wallet", "handoffdb:read:a?b"},
		{"restricted-application", "wallet", "handoffdb:read:a#b"},
		{"restricted-application", "wallet", "handoffdb:read:%zz"},
		{"restricted-reader", "wallet", "handoffdb:write:a"},
		{"restricted-admin", "wallet", "handoffdb:read:a"},
		{"restricted-node", "wallet", "handoffdb:read:a"},
	} {
		uri, err := url.Parse(testCase.uri)
		require.NoError(t, err)
		state := newConnectionState(&x509.Certificate{Subject: pkix.Name{CommonName: testCase.name, OrganizationalUnit: []string{testCase.unit}}, URIs: []*url.URL{uri}})
		require.Error(t, AuthorizeConnection(state, false), "%+v", testCase)
		require.Empty(t, GetCaller(state).Role, "%+v", testCase)
	}
}
