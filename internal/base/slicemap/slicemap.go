// Package slicemap converts the elements of a slice.
package slicemap

// Convert keeps nil and empty apart, since a signed encoding may differ between them.
func Convert[From, To any](items []From, convert func(From) To) []To {
	if items == nil {
		return nil
	}
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
