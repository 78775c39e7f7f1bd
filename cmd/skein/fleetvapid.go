package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/webpush"
)

const vapidFile = "vapid.key"

type fleetVapidCommand struct{ fleetFolder }

// Run never replaces a key, since every subscription at a push service is bound to it.
func (c *fleetVapidCommand) Run() error {
	if !c.exists() {
		return fmt.Errorf("%s holds no fleet", c.Dir)
	}
	private, err := readSetting(c.Dir, vapidFile)
	if errors.Is(err, fs.ErrNotExist) {
		private, err = c.makeKey()
	}
	if err != nil {
		return err
	}
	public, err := webpush.VAPIDPublicKey(private)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Give each keeper a copy of %s as --vapid-key-file, and give your apps this public key.\n", filepath.Join(c.Dir, vapidFile))
	_, err = fmt.Println(public)
	return err
}

func (c *fleetVapidCommand) makeKey() (private string, err error) {
	lock, err := disk.OS(c.Dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if private, err = readSetting(c.Dir, vapidFile); !errors.Is(err, fs.ErrNotExist) { // another call has made one meanwhile
		return private, err
	}
	if private, _, err = webpush.NewVAPIDKey(); err != nil {
		return "", err
	}
	return private, writeSetting(c.Dir, vapidFile, private+"\n")
}
