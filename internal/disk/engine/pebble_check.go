package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// ErrDamaged reports an engine whose files do not have the content that was written. A table, blob
// file or manifest that does not exist causes fs.ErrNotExist instead.
var ErrDamaged = errors.New("the storage engine is damaged")

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, arguments...))
}

// checkDirectory refuses an engine whose files are missing or damaged, and then calls
// CheckContent. It changes no file, whereas pebble.Open deletes all that it takes for obsolete.
// It returns nil for a new engine. Damage to a block of rows shows when that is read.
func (o *PebbleOptions) checkDirectory(directory string) (*manifestTail, error) {
	names, err := o.fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	manifestName, err := o.findManifest(directory, names)
	if err != nil {
		return nil, err
	}
	if manifestName == "" {
		return nil, o.CheckContent(NewMemory())
	}
	tail, err := checkManifest(o.fileSystem, o.fileSystem.PathJoin(directory, manifestName), o.ManifestMarker.GetPosition())
	if err != nil {
		return nil, err
	}
	databaseOptions := o.buildDatabaseOptions()
	databaseOptions.ReadOnly = true
	if err := checkOptionFiles(databaseOptions, directory, names); err != nil {
		return nil, err
	}
	// checkDataFiles replaces this check, which omits blob files.
	databaseOptions.DisableConsistencyCheck = true
	database, err := pebble.Open(directory, databaseOptions)
	if err != nil {
		return nil, err
	}
	if err = checkDataFiles(o.fileSystem, directory, database); err == nil {
		err = o.CheckContent(databaseGetter{database, o})
	}
	return tail, errors.Join(err, database.Close())
}

// findManifest returns the name of the current manifest, or "" if the engine has yet to be created.
func (o *PebbleOptions) findManifest(directory string, names []string) (string, error) {
	hasMarker := func(marker string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker."+marker+".") })
	}
	hasData := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") })
	for _, marker := range []string{"manifest", "format-version"} {
		if hasData && !hasMarker(marker) {
			return "", newDamageError("the empty file %s is missing", o.fileSystem.PathJoin(directory, "marker."+marker+".*"))
		}
	}
	if hasMarker("manifest") {
		return atomicfs.ReadMarker(o.fileSystem, directory, "manifest")
	}
	if fileNumber := o.ManifestMarker.GetPosition().FileNumber; fileNumber != 0 {
		return "", newDamageError("%s is empty: it has no marker.manifest.* for "+manifestNameFormat+", and no tables", directory, fileNumber)
	}
	return "", nil
}

func checkOptionFiles(options *pebble.Options, directory string, names []string) error {
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		path := options.FS.PathJoin(directory, name)
		content, err := readFile(options.FS, path)
		if err != nil {
			return err
		}
		if err := options.CheckCompatibility(directory, string(content)); err != nil {
			return newDamageError("%s: %w", path, err)
		}
	}
	return nil
}

// checkDataFiles compares the tables and blob files that the manifest lists with directory.
func checkDataFiles(fileSystem vfs.FS, directory string, database *pebble.DB) error {
	version := database.DebugCurrentVersion() // No other method lists the blob files.
	for _, level := range version.Levels {
		for table := range level.All() {
			if err := checkFileSize(fileSystem, fileSystem.PathJoin(directory, table.TableBacking.DiskFileNum.String()+".sst"), table.TableBacking.Size); err != nil {
				return err
			}
		}
	}
	for file := range version.BlobFiles.All() {
		path := fileSystem.PathJoin(directory, file.Physical.FileNum.String()+".blob")
		if err := checkFileSize(fileSystem, path, file.Physical.Size); err != nil {
			return err
		}
		if err := checkBlobFooter(fileSystem, path); err != nil {
			return err
		}
	}
	return nil
}

func checkFileSize(fileSystem vfs.FS, path string, expectedBytes uint64) error {
	info, err := fileSystem.Stat(path)
	if err == nil && uint64(info.Size()) != expectedBytes {
		return newDamageError("%s has %d bytes, expected %d", path, info.Size(), expectedBytes)
	}
	return err
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
