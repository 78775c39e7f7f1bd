//go:build linux

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

type block = [aes.BlockSize]byte

// A textSearch finds payloads in files, plain or sealed. A sealed one is a counter and then the text in AES-CTR,
// so the search tries every offset as a counter, and needs no whole record.
type textSearch struct {
	cipher cipher.Block
	starts map[block]bool // the first bytes of each payload
}

var storedSecret = regexp.MustCompile(`"secret":(\[[\d,]+])`)

// newTextSearch takes the key from the folder of a member of one channel.
func newTextSearch(dir string, tries []event) (textSearch, error) {
	s := textSearch{starts: map[block]bool{}}
	for _, try := range tries {
		if try.Size >= aes.BlockSize {
			s.starts[block(payloadOf(try))] = true
		}
	}
	var secret [32]byte
	found, err := anyFile(dir, func(data []byte) bool {
		match := storedSecret.FindSubmatch(data)
		return match != nil && json.Unmarshal(match[1], &secret) == nil
	})
	if !found {
		return s, errors.Join(fmt.Errorf("no secret in %s", dir), err)
	}
	keys, err := hkdf.Key(sha256.New, secret[:], nil, "skein/5 content", 64)
	if err != nil {
		return s, err
	}
	s.cipher, err = aes.NewCipher(keys[32:]) // the first half authenticates
	return s, err
}

// finds reports whether any file at or under the roots has one of the payloads.
func (s textSearch) finds(roots ...string) (bool, error) {
	for _, root := range roots {
		if found, err := anyFile(root, s.within); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

func (s textSearch) within(data []byte) bool {
	var opened block
	for ; len(data) >= aes.BlockSize; data = data[1:] {
		opened = block(data)
		opened[8] &= 0x7f // RFC 5297 clears two bits of the counter
		opened[12] &= 0x7f
		s.cipher.Encrypt(opened[:], opened[:])
		subtle.XORBytes(opened[:], opened[:], data[aes.BlockSize:])
		if s.starts[block(data)] || s.starts[opened] {
			return true
		}
	}
	return false
}

// anyFile reports whether some file at or under root matches. A running node may delete files meanwhile.
func anyFile(root string, matches func(data []byte) bool) (found bool, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !found && entry.Type().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			found = matches(data)
		}
		if errors.Is(err, fs.ErrNotExist) && path != root {
			return nil
		}
		return err
	})
	return found, err
}
