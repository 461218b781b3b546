package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
	"github.com/handoffdb/handoffdb/internal/util/splitkeys"
)

// snapshotTimeout is how long the cluster retains overwritten rows for a backup
// whose process has died.
const snapshotTimeout = 5 * time.Minute

// noteTimeout bounds the wait for the metadata partition, which a backup does not need.
const noteTimeout = 2 * time.Second

// Create writes a snapshot of all rows to a directory that is absent or empty.
func Create(ctx context.Context, database *client.Client, cluster *admin.Admin, options Options) (Summary, error) {
	m, err := writeBackup(ctx, database, cluster, options)
	if err != nil {
		return Summary{}, err
	}
	// The note only serves monitoring, and needs the admin role.
	_ = cluster.WithMetadataTimeout(noteTimeout).RecordBackup(ctx, m.CreationTime.UnixNano())
	return m.summarize(), nil
}

func writeBackup(ctx context.Context, database *client.Client, cluster *admin.Admin, options Options) (*Manifest, error) {
	if objectstore.IsURL(options.Directory) {
		return nil, errors.New(`a full backup needs a directory; use "handoffdb backup archive start" for a URL`)
	}
	// The routes only divide the work, so they may be stale.
	routes, err := cluster.ListPartitions(ctx)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Version: formatVersion, CreationTime: time.Now().UTC(), Files: make([]File, len(routes))}
	for index := 1; index < len(routes); index++ {
		m.Files[index].StartKey = routes[index].Partition.Start
	}
	snapshot, err := database.OpenSnapshot(ctx, nil, nil, client.WithTimeout(snapshotTimeout), client.WithRenewal())
	if err != nil {
		return nil, fmt.Errorf("open snapshot: %w", err)
	}
	defer snapshot.Close()
	if _, isRestoring, err := snapshot.Get(ctx, markerKey); err != nil {
		return nil, err
	} else if isRestoring {
		return nil, fmt.Errorf("cluster holds an incomplete restore: key %q exists", markerKey)
	}
	if err := interruptible.Run(ctx, options.Directory, func() error { return createEmptyDirectory(options.Directory) }); err != nil {
		return nil, err
	}
	err = options.processFiles(ctx, "copying", len(m.Files), options.Parallelism, func(ctx context.Context, index int) error {
		rows := snapshot.Scan(ctx, m.Files[index].StartKey, m.getEndKey(index))
		return writeRows(ctx, getDataPath(options.Directory, index), rows, &m.Files[index], options.Progress)
	})
	if m.ClusterIdentity = cluster.GetClusterIdentity(); err == nil && m.ClusterIdentity != "" {
		m.StartTimeBound, m.SourceTags, err = cluster.GetTransactionOrigins(ctx)
	}
	if err == nil {
		err = interruptible.Run(ctx, options.Directory, func() error {
			// This also syncs the directory, so the manifest cannot outlast a data file.
			if err := splitkeys.WriteFile(filepath.Join(options.Directory, splitKeysFile), m.listSplitKeys()); err != nil {
				return err
			}
			return m.write(options.Directory)
		})
	}
	if err != nil {
		return nil, fmt.Errorf("backup in %s is incomplete: %w", options.Directory, err)
	}
	return m, nil
}

func createEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == volume.RecoveryDirectoryName })
	if len(entries) > 0 {
		return fmt.Errorf("%s holds %s, expected an empty or absent directory", directory, entries[0].Name())
	}
	return errors.Join(err, volume.SyncParent(volume.FileSystem, directory))
}
