package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSizesTakeUnits(t *testing.T) {
	for text, want := range map[string]size{"0": 0, "4096": 4096, "5GB": 5e9, "": -1, "5G": -1, "-1": -1, "1.5GB": -1, "9999999TB": -1} {
		got := size(-1)
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want < 0) {
			t.Errorf("%q gave %d, %v", text, got, err)
		}
	}
}

func TestAnInitWhoseKeyCannotBeWrittenCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	init := keeperInitCommand{Dir: filepath.Join(dir, "keeper"), KeyFile: filepath.Join(os.DevNull, "key")}
	if init.Run() == nil {
		t.Fatal("it wrote a key under a device")
	}
	init.KeyFile = filepath.Join(dir, "etc", "skein", "key")
	if err := init.Run(); err != nil {
		t.Fatal(err)
	}
	if _, err := readKey(init.KeyFile); err != nil {
		t.Error(err)
	}
}
