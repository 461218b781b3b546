package protofield

import "slices"

// ReserveMessages returns an empty repeated field whose capacity is pointers, to each of messages. The
// decoders of the messages that buf.gen.yaml lists under pool fill those before they allocate any.
func ReserveMessages[T any](pointers []*T, messages []T) []*T {
	for index := range pointers {
		pointers[index] = &messages[index]
	}
	return pointers[:0]
}

// TrimRepeated returns a decoded field as it would be without reserved capacity: nil if it is empty.
func TrimRepeated[T any](field []T) []T {
	if len(field) == 0 {
		return nil
	}
	return slices.Clip(field)
}
