package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
)

const (
	formatVersion = 1
	// LabelName is the object whose presence marks an archive.
	LabelName     = "archive.json"
	maxLabelBytes = 64 << 10
)

// ErrDamaged reports a backup whose files differ from what was written.
var ErrDamaged = errors.New("backup is damaged")

// label is the only object that is neither compressed nor encrypted.
type label struct {
	Version         int                 `json:"version"`
	ClusterIdentity api.ClusterIdentity `json:"cluster_identity"`
	// KeyHash does not reveal the public key, with which anyone could forge objects.
	KeyHash  string `json:"key_hash,omitempty"`
	Checksum string `json:"checksum"`
}

func newLabel(identity api.ClusterIdentity, keyHash string) label {
	return label{formatVersion, identity, keyHash, hashText(fmt.Sprintf("%d/%s/%s", formatVersion, identity, keyHash))}
}

func hashText(text string) string {
	if text == "" {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(text)))
}

// Archive is an opened destination. It is safe for concurrent use.
type Archive struct {
	// ClusterIdentity is that of the only cluster that writes the archive.
	ClusterIdentity api.ClusterIdentity

	store objectstore.Store
	// Both are nil without encryption, and identities also for a writer.
	recipients []age.Recipient
	identities []age.Identity
}

func newArchive(location *api.ArchiveLocation, scratchDirectory string) (a *Archive, err error) {
	a = &Archive{}
	if a.store, err = objectstore.Open(location.GetDestination(), scratchDirectory); err == nil && location.PublicKey != "" {
		a.recipients, err = age.ParsePostQuantumRecipients(strings.NewReader(location.PublicKey))
	}
	if err == nil && location.SecretKey != "" {
		a.identities, err = age.ParseIdentities(strings.NewReader(location.SecretKey))
	}
	return a, err
}

// Open checks that location holds an archive with its key.
func Open(ctx context.Context, location *api.ArchiveLocation, scratchDirectory string) (*Archive, error) {
	a, err := newArchive(location, scratchDirectory)
	if err != nil {
		return nil, err
	}
	stored, err := a.readLabel(ctx)
	switch a.ClusterIdentity = stored.ClusterIdentity; {
	case err != nil:
		return nil, err
	case stored.KeyHash == hashText(location.PublicKey):
		return a, nil
	case stored.KeyHash == "":
		return nil, fmt.Errorf("%s is not encrypted, but a key was given", location.Destination)
	case location.PublicKey == "":
		return nil, fmt.Errorf("%s is encrypted; pass --key-file", location.Destination)
	}
	return nil, fmt.Errorf("%s is encrypted with another key", location.Destination)
}

// OpenForWriting is Open for the cluster with identity.
func OpenForWriting(ctx context.Context, location *api.ArchiveLocation, scratchDirectory string, identity api.ClusterIdentity) (*Archive, error) {
	a, err := Open(ctx, location, scratchDirectory)
	if err == nil && a.ClusterIdentity != identity {
		return nil, fmt.Errorf("%s is the archive of cluster %.40q, not of %q; choose another destination", location.Destination, a.ClusterIdentity, identity)
	}
	return a, err
}

// Initialize makes an empty destination the archive of the cluster with identity, or checks that it already is.
// If isInUse, the cluster is archiving there. Its tasks refill an emptied destination, which then lacks the label.
func Initialize(ctx context.Context, location *api.ArchiveLocation, identity api.ClusterIdentity, isInUse bool) error {
	a, err := newArchive(location, "")
	if err != nil {
		return err
	}
	names, err := a.store.List(ctx, "", "")
	if err != nil {
		return err
	}
	needsLabel := len(names) == 0 || isInUse && !slices.Contains(names, LabelName)
	if !needsLabel {
		if _, err := OpenForWriting(ctx, location, "", identity); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s holds %.100q, expected an archive or an empty destination", location.Destination, names[0])
		} else if err != nil {
			return err
		}
	}
	if err := a.store.Initialize(ctx); err != nil || !needsLabel {
		return err
	}
	return a.writeLabel(ctx, location, identity)
}

// OpenInUse is OpenForWriting for the destination of a running archive. It replaces a lost label, which fails
// in a directory whose file system is not mounted.
func OpenInUse(ctx context.Context, location *api.ArchiveLocation, scratchDirectory string, identity api.ClusterIdentity) (*Archive, error) {
	a, openErr := OpenForWriting(ctx, location, scratchDirectory, identity)
	if !errors.Is(openErr, fs.ErrNotExist) {
		return a, openErr
	}
	a, err := newArchive(location, scratchDirectory)
	if err != nil || a.writeLabel(ctx, location, identity) != nil {
		return nil, openErr
	}
	return OpenForWriting(ctx, location, scratchDirectory, identity)
}

// CheckReadable reads the label. In a context of objectstore.WithRetries, it waits for the end of an outage.
func (a *Archive) CheckReadable(ctx context.Context) error {
	_, err := a.readLabel(ctx)
	return err
}

func (a *Archive) writeLabel(ctx context.Context, location *api.ArchiveLocation, identity api.ClusterIdentity) error {
	upload, err := a.store.StartUpload(ctx, "")
	if err != nil {
		return err
	}
	defer upload.Close()
	if err := json.NewEncoder(upload).Encode(newLabel(identity, hashText(location.PublicKey))); err != nil {
		return err
	}
	return upload.Commit(ctx, LabelName)
}

func (a *Archive) readLabel(ctx context.Context) (stored label, err error) {
	content, err := a.store.Open(ctx, LabelName)
	if err != nil {
		return stored, fmt.Errorf("destination has no readable archive: %w", err)
	}
	defer content.Close()
	encoded, err := io.ReadAll(io.LimitReader(content, maxLabelBytes))
	if err != nil {
		return stored, err
	}
	switch err := json.Unmarshal(encoded, &stored); {
	case err == nil && stored.Version > formatVersion:
		return stored, fmt.Errorf("%s has format version %d, expected %d", LabelName, stored.Version, formatVersion)
	case err != nil || stored != newLabel(stored.ClusterIdentity, stored.KeyHash):
		return stored, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, LabelName)
	}
	return stored, nil
}
