package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const testSalt = 0x5a17_5a17_5a17_5a17

// encodeSegments returns the files of a log with one record per group, and a
// free block at the end of each file.
func encodeSegments(recordsBySegment ...[][]byte) [][]byte {
	var files [][]byte
	var position uint64
	for index, records := range recordsBySegment {
		salt := testSalt + uint64(index)
		data := encodeSegmentHeader(salt)
		for _, record := range records {
			group := finishGroup(appendRecord(startGroup(nil), record), salt, position)
			data = append(data, group...)
			position += uint64(len(group))
		}
		files = append(files, append(data, zeros[:blockBytes]...))
	}
	return files
}

func newTestDirectory(t *testing.T, files [][]byte) logDirectory {
	directory := logDirectory{fileSystem: vfs.NewCrashableMem(), path: testDirectory}
	lock, err := directory.createAndLock()
	if err := errors.Join(err, lock.Close()); err != nil {
		t.Fatal(err)
	}
	for index, data := range files {
		if data != nil {
			overwriteSegment(t, directory, firstSequence+uint64(index), 0, data)
		}
	}
	return directory
}

func overwriteSegment(t *testing.T, directory logDirectory, sequence uint64, offset int, data []byte) {
	file, err := directory.openForWriting(sequence, segmentSuffix)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(writeDurably(file, data, offset), file.Close()); err != nil {
		t.Fatal(err)
	}
}

func requireCorruption(t *testing.T, directory logDirectory) *CorruptionError {
	t.Helper()
	_, err := Open(testDirectory, getTestOptions(directory.fileSystem))
	corruption, isCorruption := errors.AsType[*CorruptionError](err)
	if !isCorruption {
		t.Fatalf("Open returned %v, expected a *CorruptionError", err)
	}
	return corruption
}

func TestTornGroupIsDroppedAndNeverReappears(t *testing.T) {
	const tornBlockCount = 3
	first, torn, later := makeRecord(1, 100), makeRecord(2, 2*blockBytes+100), makeRecord(3, 100)
	for name, layout := range map[string]struct {
		recordsBySegment [][][]byte
		tornOffset       int
	}{
		"after a group":  {[][][]byte{{first, torn}}, 2 * blockBytes},
		"in new segment": {[][][]byte{{first}, {torn}}, blockBytes},
	} {
		t.Run(name, func(t *testing.T) {
			for lostBlocks := 1; lostBlocks < 1<<tornBlockCount; lostBlocks++ {
				files := encodeSegments(layout.recordsBySegment...)
				lastFile := files[len(files)-1]
				for block := range tornBlockCount {
					if lostBlocks&(1<<block) != 0 {
						clear(lastFile[layout.tornOffset+block*blockBytes:][:blockBytes])
					}
				}
				directory := newTestDirectory(t, files)
				options := getTestOptions(directory.fileSystem)
				log, records := openLog(t, testDirectory, options)
				checkRecords(t, records, [][]byte{first})
				appendAndWait(log, later)
				closeLog(t, log)
				checkRecords(t, readRecords(t, testDirectory, options), [][]byte{first, later})
			}
		})
	}
}

// A later write of similar records can supply the blocks that a torn group lacks.
func TestTornGroupCannotBeCompletedAfterRecovery(t *testing.T) {
	first := makeRecord(1, 100)
	files := encodeSegments([][]byte{first, makeRecord(2, blockBytes)})
	lostBlock := bytes.Clone(files[0][3*blockBytes:][:blockBytes])
	clear(files[0][3*blockBytes:])
	directory := newTestDirectory(t, files)
	if err := directory.sync(); err != nil {
		t.Fatal(err)
	}
	log, _ := openLog(t, testDirectory, getTestOptions(directory.fileSystem))
	defer closeLog(t, log)

	directory.fileSystem = directory.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	overwriteSegment(t, directory, firstSequence, 3*blockBytes, lostBlock)
	checkRecords(t, readRecords(t, testDirectory, getTestOptions(directory.fileSystem)), [][]byte{first})
}

func TestDamageBeforeFinalGroupIsCorruption(t *testing.T) {
	record := makeRecord(1, 100)
	encodeFiles := func() [][]byte {
		return encodeSegments([][]byte{record}, [][]byte{record, record}, [][]byte{record, record}, nil)
	}
	const groupBytes = groupHeaderBytes + 1 + 100
	for _, region := range []struct{ fileIndex, offset, size int }{
		{0, 0, segmentHeaderBytes}, {3, 0, segmentHeaderBytes},
		{0, blockBytes, groupBytes},
		{1, blockBytes, groupBytes}, {1, 2 * blockBytes, groupBytes},
		{2, blockBytes, groupBytes},
	} {
		for offset := region.offset; offset < region.offset+region.size; offset++ {
			files := encodeFiles()
			files[region.fileIndex][offset] ^= 0x10
			directory := newTestDirectory(t, files)
			corruption := requireCorruption(t, directory)
			if expectedPath := directory.getPath(firstSequence+uint64(region.fileIndex), segmentSuffix); corruption.Path != expectedPath || corruption.Offset != region.offset {
				t.Fatalf("damage at offset %d of %s was reported as: %v", offset, expectedPath, corruption)
			}
		}
	}
	for name, damage := range map[string]func(files [][]byte){
		"missing segment":     func(files [][]byte) { files[1] = nil },
		"shortened segment":   func(files [][]byte) { files[1] = files[1][:2*blockBytes+50] },
		"empty file":          func(files [][]byte) { files[1] = []byte{} },
		"exchanged segments":  func(files [][]byte) { files[1], files[2] = files[2], files[1] },
		"zeroed oldest group": func(files [][]byte) { files[0], files[1] = nil, nil; clear(files[2][blockBytes:]) },
	} {
		t.Run(name, func(t *testing.T) {
			files := encodeFiles()
			damage(files)
			_ = requireCorruption(t, newTestDirectory(t, files))
		})
	}
}

func TestDamageInLastRecordAfterCloseIsCorruption(t *testing.T) {
	directory := newTestDirectory(t, nil)
	log, _ := openLog(t, testDirectory, getTestOptions(directory.fileSystem))
	groupOffset := blockBytes + int(log.GetPosition())
	log.Append([]byte("record"), nil)
	closeLog(t, log)
	overwriteSegment(t, directory, firstSequence, groupOffset+groupHeaderBytes+1, []byte("R"))
	if corruption := requireCorruption(t, directory); corruption.Offset != groupOffset {
		t.Fatalf("Open returned %v, expected offset %d", corruption, groupOffset)
	}
}

func TestOpenRejectsOtherFormatVersion(t *testing.T) {
	files := encodeSegments(nil)
	binary.LittleEndian.PutUint32(files[0][len(segmentMagic):], formatVersion+1)
	appendChecksum(files[0][:segmentHeaderBytes-checksumBytes])
	if corruption := requireCorruption(t, newTestDirectory(t, files)); !strings.Contains(corruption.Reason, "format version is 2") {
		t.Fatalf("Open returned %v, expected the format version", corruption)
	}
}

// FuzzParser damages a valid log. The parser must report corruption or return
// the original records, less those of a damaged suffix.
func FuzzParser(f *testing.F) {
	records := [][]byte{makeRecord(1, 10), makeRecord(2, blockBytes), {}, makeRecord(3, 2*blockBytes)}
	const finalGroupOffset = 2 * blockBytes
	f.Add(false, uint16(0), []byte{0}, uint16(0))
	f.Add(false, uint16(blockBytes+16), []byte{0xff, 0xff}, uint16(0))
	f.Add(true, uint16(finalGroupOffset+40), []byte{1}, uint16(0))
	f.Add(true, uint16(0), []byte{}, uint16(3*blockBytes))
	f.Fuzz(func(t *testing.T, damagesLastFile bool, offset uint16, mask []byte, removedBytes uint16) {
		files := encodeSegments(records[:2], records[2:])
		file := &files[0]
		if damagesLastFile {
			file = &files[1]
		}
		for index, bits := range mask {
			(*file)[(int(offset)+index)%len(*file)] ^= bits
		}
		*file = (*file)[:max(0, len(*file)-int(removedBytes))]

		var actual [][]byte
		logParser := parser{visit: func(record []byte) error {
			actual = append(actual, record)
			return nil
		}}
		for index, data := range files {
			if err := logParser.parseSegment(firstSequence+uint64(index), "segment", data); err != nil {
				if _, isCorruption := errors.AsType[*CorruptionError](err); !isCorruption {
					t.Fatalf("parseSegment returned %v, expected a *CorruptionError", err)
				}
				return
			}
		}
		// A record may be lost only if no later group header is intact.
		minimumCount := len(records)
		if damagesLastFile {
			minimumCount = len(records) - 1
			if _, isIntact := decodeGroupHeader(files[1][min(finalGroupOffset, len(files[1])):], testSalt+1); !isIntact {
				minimumCount--
			}
		}
		checkRecords(t, actual, records[:min(len(records), max(len(actual), minimumCount))])
	})
}

// FuzzVisitRecords checks payloads whose checksum would be valid.
func FuzzVisitRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, []byte("record")), nil))
	f.Add(slices.Repeat([]byte{0xff}, 11))
	f.Add([]byte{2, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		encodedBytes := 0
		_ = visitRecords(payload, func(record []byte) error {
			encodedBytes += len(appendRecord(nil, record))
			return nil
		})
		if encodedBytes > len(payload) {
			t.Fatalf("visited %d bytes in a payload of %d", encodedBytes, len(payload))
		}
	})
}
