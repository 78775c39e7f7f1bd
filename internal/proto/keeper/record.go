package keeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/keeper/replica"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// recordFile is the small file with the replica.Record, at the top of the node's folder.
const recordFile = "seats"

var errNoList = errors.New("the folder has no list of keepers, so one must be given")

// Found marks a folder as made together with its key: see [replica.Founder].
func Found(fsys disk.FS) error { return FoundAt(fsys, 0) }

// FoundAt is Found for a folder with that Birth, so that a copy of it is known for one.
func FoundAt(fsys disk.FS, birth int64) error {
	r := replica.Founder()
	r.Birth = birth
	return save(fsys, r)
}

// Listed returns the list that Start would go by. It writes nothing.
func Listed(fsys disk.FS, given *fleet.List) (*fleet.List, error) {
	_, list, err := load(fsys, given)
	return list, err
}

func save(fsys disk.FS, r replica.Record) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return smallfile.Write(fsys, recordFile, data)
}

// load takes a record that is damaged for none. The keeper then counts as wiped.
func load(fsys disk.FS, given *fleet.List) (r replica.Record, list *fleet.List, err error) {
	data, err := smallfile.Peek(fsys, recordFile)
	if err == nil {
		err = json.Unmarshal(data, &r)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrDamaged) {
		err = nil
	}
	if err == nil && r.List != nil {
		list, err = fleet.ParseList(r.List)
	}
	switch {
	case err != nil:
		return r, nil, fmt.Errorf("%s: %w", recordFile, err)
	case list == nil && given == nil:
		return r, nil, errNoList
	case list != nil && given != nil && list.Fleet != given.Fleet:
		return r, nil, fmt.Errorf("%w: the folder belongs to another fleet, %v", fleet.ErrInvalid, list.Fleet)
	case list == nil || given != nil && given.Supersedes(list):
		return r, given, nil
	}
	return r, list, nil
}
