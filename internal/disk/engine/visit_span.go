package engine

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// VisitSpan implements Snapshot.
func (s *pebbleSnapshot) VisitSpan(span Span, visit func(key, value []byte) (continues bool)) (err error) {
	iterator := s.NewIterator(span).(*pebbleIterator)
	iterator.firstError = &err
	defer iterator.Close()
	for iterator.Next() {
		if value := iterator.Value(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return err
}

// VisitSpan implements Snapshot.
func (s memorySnapshot) VisitSpan(span Span, visit func(key, value []byte) (continues bool)) error {
	iterator := s.NewIterator(span)
	defer iterator.Close()
	for iterator.Next() && visit(iterator.Key(), iterator.Value()) {
	}
	return nil
}

// checkError returns after a failure only inside VisitSpan.
func (i *pebbleIterator) checkError(operation string, err error) {
	if i.firstError == nil {
		i.engine.options.checkError(operation, err)
	} else if err != nil && *i.firstError == nil {
		*i.firstError = addDamagedPath(err)
	}
}

// addDamagedPath names the file of a corruption error.
func addDamagedPath(err error) error {
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return fmt.Errorf("on-disk corruption in %s: %w", info.Path, info.Details)
	}
	return err
}
