package main

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"kestrel.example/skein/mobile"
)

// Tables is all that the app stores. The maps are indexed by a channel's ID.
type Tables struct {
	Drafts    []Draft
	Rows      map[string][]Row
	Positions map[string]string
	PushKey   mobile.PushKey
}

// Database stands in for SQLite. It keeps the tables in one JSON file, which each transaction replaces whole.
type Database struct {
	mutex  sync.Mutex
	path   string
	stored []byte // the file's content
	closed bool
}

// OpenDatabase reads the file at path, if there is one.
func OpenDatabase(path string) (*Database, error) {
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		stored, err = []byte(`{"Rows": {}, "Positions": {}}`), os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return nil, err
	}
	return &Database{path: path, stored: stored}, json.Unmarshal(stored, new(Tables))
}

// Close waits for a transaction that is under way, and makes later ones fail.
func (d *Database) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closed = true
}

// Read returns a copy of the tables.
func (d *Database) Read() Tables {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.decode()
}

func (d *Database) decode() (tables Tables) {
	_ = json.Unmarshal(d.stored, &tables) // OpenDatabase has checked it, or Update has encoded it
	return tables
}

// Update is a transaction: a crash leaves all of the change, or none of it.
func (d *Database) Update(change func(*Tables)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.closed {
		return fs.ErrClosed
	}
	tables := d.decode()
	change(&tables)
	encoded, err := json.Marshal(tables)
	if err != nil {
		return err
	}
	if err := replaceFile(d.path, encoded); err != nil {
		return err
	}
	d.stored = encoded
	return nil
}

func replaceFile(path string, content []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
