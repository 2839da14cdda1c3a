package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the prefixes of one publisher. They keep [MaxPublisherCount] publishers below [MaxEncodedBytes].
const (
	MaxPrefixCount = 64
	MaxPrefixBytes = 2048
)

// Publisher is a key that may add and retire files until it is revoked.
type Publisher struct {
	Key     signing.PublicKey `cbor:"1,keyasint"`
	Revoked bool              `cbor:"2,keyasint,omitempty"`
	// Name is empty, or unique among the publishers that are not revoked. It requires format 4.
	Name string `cbor:"3,keyasint,omitempty"`
	// Prefixes lists, in ascending order, the directories that the key may change. None contains
	// another. An empty list is the whole namespace, and any other requires format 4.
	Prefixes []string `cbor:"4,keyasint,omitempty"`
}

// String returns the name of p, or its key if it has none.
func (p Publisher) String() string { return cmp.Or(p.Name, p.Key.String()) }

// CheckPath returns an error unless path, which is "" for the root, is one of the prefixes of p or is under one.
func (p Publisher) CheckPath(path string) error {
	if len(p.Prefixes) == 0 || slices.ContainsFunc(p.Prefixes, func(prefix string) bool { return isWithin(path, prefix) }) {
		return nil
	}
	return fmt.Errorf("publisher %q may change only %q, and not %.200q", p, p.Prefixes, cmp.Or(path, "/"))
}

// ListRanges returns the paths that [Publisher.CheckPath] accepts, as disjoint ranges in ascending order.
func (p Publisher) ListRanges() []manifest.PathRange {
	if len(p.Prefixes) == 0 {
		return []manifest.PathRange{{}}
	}
	var ranges []manifest.PathRange
	for _, prefix := range p.Prefixes {
		ranges = append(ranges, manifest.NewPathRange(prefix, prefix), manifest.NewDirectoryRange(prefix))
	}
	slices.SortFunc(ranges, func(left, right manifest.PathRange) int { return strings.Compare(left.Start, right.Start) })
	return ranges
}

func isWithin(path, directory string) bool {
	rest, hasPrefix := strings.CutPrefix(path, directory)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

func (p Publisher) isEqual(other Publisher) bool {
	return p.Key == other.Key && p.Revoked == other.Revoked && p.Name == other.Name && slices.Equal(p.Prefixes, other.Prefixes)
}

// FindPublisher returns the publisher with key, unless it is revoked. Its number, by which manifest
// entries name it, is one more than its index in m.Publishers.
func (m *Membership) FindPublisher(key signing.PublicKey) (_ Publisher, number uint16, ok bool) {
	index := slices.IndexFunc(m.Publishers, func(publisher Publisher) bool { return publisher.Key == key && !publisher.Revoked })
	if index < 0 {
		return Publisher{}, 0, false
	}
	return m.Publishers[index], uint16(index + 1), true
}

// GetPublisher returns the publisher with number, in any state. It reports false for 0, the number in entries of earlier formats.
func (m *Membership) GetPublisher(number uint16) (Publisher, bool) {
	if number == 0 || int(number) > len(m.Publishers) {
		return Publisher{}, false
	}
	return m.Publishers[number-1], true
}

// IsPublisher reports whether key may sign publications.
func (m *Membership) IsPublisher(key signing.PublicKey) bool {
	_, _, ok := m.FindPublisher(key)
	return ok
}

// getPublisher returns the publisher that c, an AddPublisher or an UpdatePublisher, describes.
func (c Change) getPublisher() Publisher {
	return Publisher{Key: c.Keys[0], Name: c.PublisherName, Prefixes: c.PathPrefixes}
}

func (m *Membership) addPublisher(added Publisher) error {
	if len(m.Publishers) >= MaxPublisherCount {
		return fmt.Errorf("publisherCount=%d is at its limit", len(m.Publishers))
	}
	if slices.ContainsFunc(m.Publishers, func(publisher Publisher) bool { return publisher.Key == added.Key }) {
		return fmt.Errorf("key %s is or was a publisher; use a new key", added.Key)
	}
	m.Publishers = append(m.Publishers, added)
	return cmp.Or(added.Key.Validate(), m.validatePublisher(added))
}

// editPublisher applies an UpdatePublisher or a RevokePublisher.
func (m *Membership) editPublisher(change Change) error {
	_, number, ok := m.FindPublisher(change.Keys[0])
	if !ok {
		return fmt.Errorf("key %s is not a publisher", change.Keys[0])
	}
	if change.Kind == RevokePublisher {
		m.Publishers[number-1].Revoked = true
		return nil
	}
	m.Publishers[number-1] = change.getPublisher()
	return m.validatePublisher(change.getPublisher())
}

func (m *Membership) validatePublisher(publisher Publisher) error {
	if publisher.Name != "" {
		if err := validateName("publisher", publisher.Name); err != nil {
			return err
		}
		if _, err := signing.ParsePublicKey(publisher.Name); err == nil {
			return fmt.Errorf("publisher name %q must not be a key", publisher.Name)
		}
		for _, other := range m.Publishers {
			if other.Name == publisher.Name && other.Key != publisher.Key && !other.Revoked {
				return fmt.Errorf("publisher name %q belongs to key %s", other.Name, other.Key)
			}
		}
	}
	return ValidatePrefixes(publisher.Prefixes)
}

// ValidatePrefixes checks a value of [Publisher.Prefixes].
func ValidatePrefixes(prefixes []string) error {
	if byteCount := len(strings.Join(prefixes, "")); len(prefixes) > MaxPrefixCount || byteCount > MaxPrefixBytes {
		return fmt.Errorf("prefixCount=%d and prefixBytes=%d must be at most %d and %d", len(prefixes), byteCount, MaxPrefixCount, MaxPrefixBytes)
	}
	for index, prefix := range prefixes {
		if err := manifest.ValidatePath(prefix); err != nil {
			return err
		}
		for _, earlier := range prefixes[:index] {
			if earlier > prefix || isWithin(prefix, earlier) {
				return fmt.Errorf("prefix %q must sort after prefix %q, and be outside it", prefix, earlier)
			}
		}
	}
	return nil
}
