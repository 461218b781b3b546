package wirescan

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// schema is what a scan needs of a message's descriptor, whose methods would cost more than the decoding.
type schema struct {
	name protoreflect.Name
	// fields is indexed by field number.
	fields []fieldSchema
}

// fieldSchema is zero for a singular scalar and for an unknown field.
type fieldSchema struct {
	message          *schema
	isList, isPacked bool
}

// schemas maps the descriptor of each scanned message to its *schema.
var schemas sync.Map

func getSchema(descriptor protoreflect.MessageDescriptor) *schema {
	cached, isCached := schemas.Load(descriptor)
	if !isCached {
		cached, _ = schemas.LoadOrStore(descriptor, buildSchema(descriptor, map[protoreflect.FullName]*schema{}))
	}
	return cached.(*schema)
}

// buildSchema records its results in built, since a message may contain itself.
func buildSchema(descriptor protoreflect.MessageDescriptor, built map[protoreflect.FullName]*schema) *schema {
	if existing := built[descriptor.FullName()]; existing != nil {
		return existing
	}
	result := &schema{name: descriptor.Name()}
	built[descriptor.FullName()] = result
	for index := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(index)
		field := fieldSchema{isList: source.IsList(), isPacked: source.IsPacked()}
		if source.Message() != nil {
			field.message = buildSchema(source.Message(), built)
		}
		result.fields = append(result.fields, make([]fieldSchema, max(int(source.Number())+1-len(result.fields), 0))...)
		result.fields[source.Number()] = field
	}
	return result
}

func (s *schema) getField(number protowire.Number) fieldSchema {
	if int(number) >= len(s.fields) {
		return fieldSchema{}
	}
	return s.fields[number]
}
