package view

import (
	"fmt"

	"kestrel.example/skein"
)

// ParseKeys reads members' keys that are separated by commas or spaces.
func ParseKeys(list string) ([]skein.Key, error) {
	texts := Fields(list)
	keys := make([]skein.Key, len(texts))
	for i, text := range texts {
		if err := keys[i].UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadRequest, err)
		}
	}
	return keys, nil
}

// IDTexts returns IDs as text.
func IDTexts(ids []skein.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}
