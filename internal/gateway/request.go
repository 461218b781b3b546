package gateway

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

// operandSet is a set of the fields of an Operation besides its kind and key.
type operandSet struct{ hasValue, hasDelta, hasFloor, hasCeiling bool }

func newInvalidError(format string, arguments ...any) error {
	return &client.InvalidError{Reason: fmt.Sprintf(format, arguments...)}
}

// checkKnownFields refuses a field of another version of the API, or one of the wrong
// type, at any depth. Ignoring it could drop a condition.
func checkKnownFields(message protoreflect.Message) error {
	descriptor := message.Descriptor()
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return newInvalidError("%s has the unknown field %d; generate the caller from this version's gateway.proto", descriptor.Name(), number)
	}
	for fieldIndex := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(fieldIndex)
		if field.Message() == nil || !message.Has(field) {
			continue
		}
		if !field.IsList() {
			if err := checkKnownFields(message.Get(field).Message()); err != nil {
				return err
			}
			continue
		}
		list := message.Get(field).List()
		for index := range list.Len() {
			if err := checkKnownFields(list.Get(index).Message()); err != nil {
				return err
			}
		}
	}
	return nil
}

func convertStatement(request *gatewayapi.ExecuteRequest) (*api.Statement, error) {
	statement := &api.Statement{}
	for index, write := range request.Writes {
		mutation := &api.Mutation{Key: write.Key, Value: write.Value}
		if write.Delete && len(write.Value) > 0 {
			return nil, newInvalidError("writes[%d] has both delete and a value", index)
		} else if write.Delete {
			mutation.Kind = api.MutationKind_MUTATION_KIND_DELETE
		}
		statement.Mutations = append(statement.Mutations, mutation)
	}
	for _, read := range request.Reads {
		statement.Keys = append(statement.Keys, &api.KeyRead{Key: read.Key, ForUpdate: read.ForUpdate})
	}
	if request.Scan != nil {
		statement.Range = convertRange(request.Scan)
		statement.Range.Delete = request.DeleteScanned
	} else if request.DeleteScanned {
		return nil, newInvalidError("delete_scanned is set without scan")
	}
	return statement, nil
}

func convertRange(bounds *gatewayapi.Range) *api.RangeRead {
	return &api.RangeRead{Start: bounds.Start, End: bounds.End, Limit: bounds.Limit, Reverse: bounds.Reverse}
}

// ConvertOperations returns the Go client's form of operations. It refuses a field
// that an operation's kind does not use.
func ConvertOperations(operations []*gatewayapi.Operation) ([]client.Operation, error) {
	converted := make([]client.Operation, len(operations))
	for index, operation := range operations {
		result, operands, isKnown := convertOperation(operation)
		switch {
		case !isKnown:
			return nil, newInvalidError("operations[%d] has kind %s, expected one such as PUT", index, operation.Kind)
		case len(operation.Value) > 0 && !operands.hasValue:
			return nil, newInvalidError("operations[%d] has a value, which kind %s does not use", index, operation.Kind)
		case operation.Delta != 0 && !operands.hasDelta:
			return nil, newInvalidError("operations[%d] has a delta, which kind %s does not use", index, operation.Kind)
		case operation.OptionalFloor != nil && !operands.hasFloor:
			return nil, newInvalidError("operations[%d] has a floor, which kind %s does not use; only ADD_WITH_FLOOR and ADD_WITH_BOUNDS do", index, operation.Kind)
		case operation.OptionalCeiling != nil && !operands.hasCeiling:
			return nil, newInvalidError("operations[%d] has a ceiling, which kind %s does not use; only ADD_WITH_CEILING and ADD_WITH_BOUNDS do", index, operation.Kind)
		}
		converted[index] = result
	}
	return converted, nil
}

func convertOperation(operation *gatewayapi.Operation) (converted client.Operation, operands operandSet, isKnown bool) {
	switch key := operation.Key; operation.Kind {
	case gatewayapi.Operation_PUT:
		return client.Put(key, operation.Value), operandSet{hasValue: true}, true
	case gatewayapi.Operation_DELETE:
		return client.Delete(key), operandSet{}, true
	case gatewayapi.Operation_INSERT:
		return client.Insert(key, operation.Value), operandSet{hasValue: true}, true
	case gatewayapi.Operation_ADD:
		return client.Add(key, operation.Delta), operandSet{hasDelta: true}, true
	case gatewayapi.Operation_ADD_WITH_FLOOR:
		return client.AddWithFloor(key, operation.Delta, operation.GetFloor()), operandSet{hasDelta: true, hasFloor: true}, true
	case gatewayapi.Operation_ADD_WITH_CEILING:
		return client.AddWithCeiling(key, operation.Delta, operation.GetCeiling()), operandSet{hasDelta: true, hasCeiling: true}, true
	case gatewayapi.Operation_ADD_WITH_BOUNDS:
		return client.AddWithBounds(key, operation.Delta, operation.GetFloor(), operation.GetCeiling()), operandSet{hasDelta: true, hasFloor: true, hasCeiling: true}, true
	case gatewayapi.Operation_REQUIRE_ABSENT:
		return client.RequireAbsent(key), operandSet{}, true
	case gatewayapi.Operation_REQUIRE_PRESENT:
		return client.RequirePresent(key), operandSet{}, true
	case gatewayapi.Operation_REQUIRE_EQUAL:
		return client.RequireEqual(key, operation.Value), operandSet{hasValue: true}, true
	}
	return client.Operation{}, operandSet{}, false
}
