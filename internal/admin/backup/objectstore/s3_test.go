package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialsInEndpointAreRefusedAndNotRepeated(t *testing.T) {
	for _, endpoint := range []string{"https://key:secret@host", "https://secret@host", "key:secret@host", "https://host/?token=secret", "https://host/secret", "https://key:secret%25@host"} {
		for source, destination := range map[string]string{"parameter": "s3://bucket/prefix?endpoint=" + endpoint, "environment": "s3://bucket/prefix"} {
			t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
			_, err := ResolveDestination(destination)
			require.Error(t, err, "endpoint %q from the %s", endpoint, source)
			require.NotContains(t, err.Error(), "secret")
		}
	}
}

func TestStoredCredentialsAreOmitted(t *testing.T) {
	expected := "s3://bucket/prefix?endpoint=https://host:9000&region=north"
	for _, stored := range []string{expected, "s3://bucket/prefix?endpoint=https://key:secret%40host:9000&region=north"} {
		require.Equal(t, expected, OmitCredentials(stored))
	}
	require.Equal(t, "/mnt/a@b", OmitCredentials("/mnt/a@b"))
}

func TestOmittingCredentialsKeepsSpellingOfEndpoint(t *testing.T) {
	for _, endpoint := range []string{"HTTP://Host:9000", "https://host/", "https://host?"} {
		resolved, err := ResolveDestination("s3://bucket/prefix?endpoint=" + endpoint)
		require.NoError(t, err)
		require.Equal(t, resolved, OmitCredentials(resolved))
	}
	require.Equal(t, "s3://bucket?endpoint=HTTP://host", OmitCredentials("s3://bucket?endpoint=HTTP://key:secret%40host"))
}
