//go:build !android

package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestKeyBirthOutlastsTheRenewalOfTheKey(t *testing.T) {
	dir := t.TempDir()
	key := filepath.Join(dir, keyFile)
	if err := os.WriteFile(key, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	before := KeyBirth(dir)
	if before == 0 {
		t.Skip("this file system keeps no time of birth")
	}
	for birthOf(key) == before { // its clock is coarse
		time.Sleep(time.Millisecond)
		if err := errors.Join(os.WriteFile(key+".new", nil, 0o600), os.Rename(key+".new", key)); err != nil {
			t.Fatal(err)
		}
	}
	if after := KeyBirth(dir); after != before {
		t.Errorf("it was %d, and is %d", before, after)
	}
}
