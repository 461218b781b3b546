// Package wirescan checks a client's encoded request before it is decoded. An element of 2
// encoded bytes takes over 100 once it is decoded, so the encoded size does not bound the memory.
package wirescan

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MaxElementCount bounds the nested messages and the elements of repeated fields in one
	// request. It is twice the number of operations that a valid request can have.
	MaxElementCount = 1 << 18
	// MessageBytes is the estimated memory of a decoded message, without its keys and values.
	MessageBytes = 160
	// MinMeteredBytes is the overhead from which a request needs a reservation for it.
	MinMeteredBytes = 64 << 10

	// The estimated memory of an element of a repeated bytes field, and of a packed field.
	sliceBytes, numberBytes = 32, 8
	// continuationBit is set in all bytes of a varint but the last.
	continuationBit = 0x80
)

// ErrTooManyElements reports a request that exceeds MaxElementCount.
var ErrTooManyElements = fmt.Errorf("request has more than %d operations, keys and other elements", MaxElementCount)

// MeasureOverhead returns the estimated memory that decoding takes beyond len(encoded). Its
// error is ErrTooManyElements, or reports a malformed field at any depth. That includes unknown
// fields, which the generated decoders retain unchecked, and on which proto.Equal panics.
func MeasureOverhead(encoded []byte, descriptor protoreflect.MessageDescriptor) (byteCount int, err error) {
	var s scanner
	err = s.scanMessage(encoded, getSchema(descriptor))
	return s.byteCount, err
}

type scanner struct{ elementCount, byteCount int }

func (s *scanner) addElements(count, elementBytes int) {
	s.elementCount += count
	s.byteCount += count * elementBytes
}

func (s *scanner) scanMessage(encoded []byte, message *schema) error {
	for len(encoded) > 0 {
		number, wireType, content, length := consumeField(encoded)
		if length < 0 {
			return fmt.Errorf("%s has a malformed field: %w", message.name, protowire.ParseError(length))
		}
		switch field := message.getField(number); {
		case wireType == protowire.BytesType && field.message != nil:
			s.addElements(1, MessageBytes)
			if err := s.scanMessage(content, field.message); err != nil {
				return err
			}
		case !field.isList:
		case wireType == protowire.BytesType && field.isPacked:
			s.addElements(countVarints(content), numberBytes)
		default:
			s.addElements(1, sliceBytes)
		}
		if s.elementCount > MaxElementCount {
			return ErrTooManyElements
		}
		encoded = encoded[length:]
	}
	return nil
}

// consumeField is protowire.ConsumeField, with the content of a length-delimited field.
func consumeField(encoded []byte) (number protowire.Number, wireType protowire.Type, content []byte, length int) {
	// Most fields have a tag of one byte, and a value or a length of another.
	if len(encoded) >= 2 && encoded[0]|encoded[1] < continuationBit {
		switch number, wireType = protowire.DecodeTag(uint64(encoded[0])); {
		case number < protowire.MinValidNumber:
		case wireType == protowire.VarintType:
			return number, wireType, nil, 2
		case wireType == protowire.BytesType && 2+int(encoded[1]) <= len(encoded):
			return number, wireType, encoded[2:][:encoded[1]], 2 + int(encoded[1])
		}
	}
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if tagLength < 0 {
		return 0, 0, nil, tagLength
	}
	if wireType == protowire.BytesType {
		content, length = protowire.ConsumeBytes(encoded[tagLength:])
	} else {
		length = protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
	}
	if length < 0 {
		return 0, 0, nil, length
	}
	return number, wireType, content, tagLength + length
}

// countVarints may miscount fixed-width numbers, which do not grow when they are decoded.
func countVarints(packed []byte) (count int) {
	for _, value := range packed {
		if value&continuationBit == 0 {
			count++
		}
	}
	return count
}

// ExtractScalars returns the encoding of only the singular scalar fields of encoded, up to any
// malformed field. They hold the ID or token that the refusal of a request needs.
func ExtractScalars(encoded []byte, descriptor protoreflect.MessageDescriptor) (scalars []byte) {
	for {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return scalars
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() == nil && !field.IsList() {
			scalars = append(scalars, encoded[:length]...)
		}
		encoded = encoded[length:]
	}
}
